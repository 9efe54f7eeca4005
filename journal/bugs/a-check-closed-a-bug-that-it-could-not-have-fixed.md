# A clean check closed a bug in a build that had it, or that was older than it

**How it showed.** One check reproduced a rare bug in v2 and a second missed it: the bug was "fixed in v2, last seen in v2". A clean check of v1 closed a bug that v2 had brought in.

**Found by.** An independent review of `422eb5c`.

**Cause.** Only failures counted as evidence against a fix, and not checks. Nothing compared the age of the checked build with that of the bug.

**Fix.** A check that reproduced the bug counts as a failure does. A build that is older than every build which has shown the bug fixes nothing, unless a night has gone back to it.

**Test.** `tests/farm/triage/test_states_through_the_api.py::test_a_build_in_which_a_check_reproduced_the_bug_is_not_the_one_that_fixed_it`, and `test_a_clean_check_of_a_build_from_before_the_bug_does_not_close_it`.

**Cost.** If a bug is first seen in an old release that is new to the farm, a clean check closes it only if it is of a new build, or of [the latest night's](a-fix-in-the-current-build-was-not-recorded.md).
