# A confirmed merge did nothing

**How it showed.** A person merged two bugs, undid that, went back to the confirmation, reloaded it and confirmed. The page led to the other bug, and nothing was merged.

**Found by.** An independent attempt to break the fixes of the pages, at 3cb07e16.

**Cause.** The confirmation took its key from the form before it, which a reload sends again. So the second merge was taken for a copy of the first.

**Fix.** Each confirmation has a new key.

**Test.** `test_a_merge_that_was_undone_is_made_again_from_its_reloaded_confirmation`.
