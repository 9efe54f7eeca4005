# A clean check of the current build left a bug open, and did not say so

**How it showed.** The guide to the morning runs a night on a sound build, submits a failure of another build, and checks the sound one. `winnow fixed` said "Fixed", and the bug stayed `new`.

**Found by.** The test suite.

**Cause.** [An earlier fix](a-check-closed-a-bug-that-it-could-not-have-fixed.md) lets no build close a bug that is younger than itself. It took a night's build for the current one only if the night began after the bug's build had appeared. So one trace of a branch or of an old release made the current build look outdated. And `winnow fixed` never looked at what the farm made of its verdict.

**Fix.** The build of a target's latest night is the current one, until a campaign is begun on another. A clean check of it closes the bug, as its next night would. Whenever a verdict of "fixed" leaves the bug open, the command says why, and what to do.

**Test.** `tests/farm/triage/test_states_through_the_api.py::test_a_clean_check_of_the_latest_nights_build_closes_a_bug_of_a_build_that_came_later`, `test_fixed_says_why_its_verdict_leaves_a_bug_open`, and the commands of `docs/morning.md`.

**Cost.** The farm cannot tell a branch from tomorrow's build. If a bug of tomorrow's build is checked on last night's, it is closed, and tomorrow's night reports that it is back.
