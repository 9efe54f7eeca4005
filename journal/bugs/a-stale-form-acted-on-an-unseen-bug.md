# A stale form acted on a bug that its page had never shown

**How it showed.** Somebody merged a third bug into that of an open page. Mute, Merge and Undo then acted on that one too.

**Found by.** An independent attempt to break the fixes of the pages.

**Cause.** A form carried its bug's notes, but not what the bug was made of.

**Fix.** Every form carries the merged bugs too, and is refused if those have changed.

**Test.** `test_a_page_mutes_no_bug_that_was_merged_into_its_own_meanwhile`.
