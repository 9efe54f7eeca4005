# No check of a fix replayed a duplicate that two bugs explain

**How it showed.** A toy controller logs one forbidden line after any of three inputs. Two were listed as two bugs, and a trace of the third ended as a duplicate, which was unsorted since both explained it. A night on a build with only the third bug closed the other two and passed. So it went with a duplicate that just one result explains.

**Found by.** A reading of the code at 9623d6fa, and then a night on a real farm.

**Cause.** A check replayed what was listed under its bug, and an unsorted entry has no check.

**Fix.** A check also replays the unsorted duplicates that its bug explains, packed ones too. Those that still fail become a bug and are minimized. It first replays one result of each other bug that explains them. If that still fails, the duplicates are left alone, the check is noted as owing them, and each night tries again.

**What was rejected.**

| Option | Why not |
|---|---|
| Replay them in every check | If one of two bugs is fixed, all duplicates of the other become a new bug, which no mute covers |
| Leave them to the check of the last open bug | A night checks both at once, and each finds the other open. On separate branches, the second check makes a new bug of the first one's duplicates |

**Cost, and what is left.** Ten replays for each such other bug, each night until that is gone. Two checks that run at once both replay the duplicates. A bug with such duplicates needs workers and a `submit` token to be called fixed. Those that pass stay in the unsorted entry, since nothing says whose they were, and so do deleted ones. For a bug that was closed before this change, only `winnow fixed` replays them.

**Found later.** An independent attempt to break this found that such a duplicate may be of a third bug, which is muted and has no result in that build. It still fails, so it becomes a new bug, and fails the night until a user merges the two. Before this fix that night passed. To ask the muted look-alikes of all builds would mend that, but one such bug would then keep the duplicates from ever being replayed, which is the worse bug again. So it was not done. `test_a_fix_makes_no_new_bug_of_a_duplicate_of_a_muted_bug_with_no_result_in_that_build` shows it. [The mute now covers that duplicate's result](../facts-and-not-history.md#whose-notes-they-are).

**Test.** `tests/farm/triage/test_unsorted_duplicates.py` and `test_packed_failures_that_two_bugs_explain_are_replayed_once_both_are_gone`. The seeded model looks for it too, but its twelve seeds do not meet it.
