# A split took a fixed bug's result out of `regress`

**How it showed.** A fixed bug had two results, and a new build failed the second again. `winnow regress` exited with 1. After `winnow split` of that result it exited with 0 on the same build. Two bugs that had been fixed while they were merged both lost their fix when the merge was undone.

**Found by.** An independent review.

**Cause.** A clean check was noted only under the bug that it was made for, and `regress` replays the bugs that have a fix. It is the mistake of [the merge](a-merge-took-a-bug-out-of-regress.md), the other way round.

**Fix.** A bug that is made by a split, or by undoing a merge, keeps a fix that one of its results has passed: one that was submitted before that check, and is not of the checked build. It is open until it has a check of its own, but `regress` replays it, and it is `came-back` if it fails in a later build. A look-alike that turned up after the check gets no fix. Nor does a failure out of a merged bug of which some part has never had a clean check, since it may be of that part.

**Test.** `test_regress_still_guards_a_result_that_was_split_off_a_fixed_bug`, and in `tests/farm/triage/test_states.py`, `test_a_result_that_has_passed_a_check_keeps_that_fix_when_it_is_split_off` and the three after it.

**Cost.** If such a result passed its check by luck, `regress` fails until its bug is fixed or muted. Earlier splits are read in this way too. No record has changed.
