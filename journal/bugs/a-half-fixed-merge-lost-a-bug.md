# A fix of one of two merged bugs lost the other's id and notes

**How it showed.** B was merged into A, and a night ran on a build that fixed only A. B's id then said `fixed`, and once the merge was undone it gave 404. Its title, owner and ticket were gone.

**Found by.** An independent check of nights.

**Cause.** The check split all of B's failures off as a new bug. A split had to leave a failure only in the bug that the others were merged into.

**Fix.** A check's split must leave one in each merged bug too. The check then says `still there`, and that the merge can be undone.

**What is left.** A user's own split may still empty a merged bug, since to refuse it broke a use that works in the last release. Its id [now follows its failures](a-split-lost-a-merged-bugs-id.md).

**Test.** `test_a_fix_of_one_of_two_merged_bugs_does_not_take_the_other_from_its_id`.
