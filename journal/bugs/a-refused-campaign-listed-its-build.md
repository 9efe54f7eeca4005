# A campaign that was refused had listed its build

**How it showed.** `winnow campaign` with a key in use exited with 2, and `winnow builds` then listed a build that was never fuzzed.

**Found by.** An independent check of the clients and teams at 8c64a323.

**Cause.** The build was listed before the campaign was asked for.

**Fix.** It is listed afterwards. If that is refused, the command says that the campaign has started.

**Cost.** None.

**Test.** `tests/farm/frontend/api/test_true_answers.py::test_a_campaign_that_is_refused_lists_no_build`.
