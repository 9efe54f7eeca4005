# A search ignored Ctrl-C or SIGTERM that came while it started a replay

**How it showed.** On a busy machine, `winnow minimize` got SIGTERM, printed "Exception ignored", ran to its end and exited with 0.

**Found by.** The test suite.

**Cause.** Both signals raise `KeyboardInterrupt` in whatever code is running. Python drops an exception that is raised in a finalizer or in a hook of a fork. A search forks for its replays, and a busy machine often makes the parent wait just there.

**Fix.** Every command raises a dropped `KeyboardInterrupt` again, 10 ms later.

**Test.** `tests/cli/local/test_exit_statuses.py::test_a_search_ends_on_a_signal_that_comes_while_it_forks`.
