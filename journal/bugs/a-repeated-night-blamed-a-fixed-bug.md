# A repeated night failed by a bug that it had just found fixed

**How it showed.** A night failed by a merged bug, of which one part was fixed. The user undid the merge, muted the other part and repeated the command. It marked the first part as fixed, and failed by it.

**Found by.** An independent check of the nights at 9623d6fa.

**Cause.** A night never takes back that its build has a bug. It kept the id, though the failures had left it.

**Fix.** Clean replays take that back for a bug that has been split since the night began, unless one of its present failures was seen in this build. The part that has left is accounted for like any open bug.

**Test.** `test_a_repeated_night_does_not_blame_a_bug_whose_failing_part_has_left_it`.
