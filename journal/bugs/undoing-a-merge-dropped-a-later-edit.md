# Undoing a merge dropped a later edit

**How it showed.** A merge gave a bug the other's owner. Somebody assigned it elsewhere and back, and undoing the merge left it with no owner.

**Found by.** An independent check of the pages.

**Cause.** Whatever equalled the text that the merge had brought was taken to have come from it.

**Fix.** An edit makes the field the bug's own.

**Test.** `test_undoing_a_merge_keeps_a_later_edit_that_equals_what_the_merge_brought`.
