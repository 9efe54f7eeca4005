# A search ignored Ctrl-C or SIGTERM that came while it started a replay

**How it showed.** On a busy machine, `winnow minimize` got SIGTERM, printed "Exception ignored", ran to its end and exited with 0. If the signal came a moment later, it said "interrupted" and then hung.

**Found by.** The test suite. An independent check of the fix found the hang.

**Cause.** Both signals raise `KeyboardInterrupt` in whatever code is running. Python drops an exception that is raised in a finalizer or in a hook of a fork. A search forks for its replays, and a busy machine often makes the parent wait just there.

**Fix.** Every command raises a dropped `KeyboardInterrupt` again, 10 ms later. The hang was a wait at exit for a process that was not yet on any list, so each is now listed before it starts.

**Test.** `tests/cli/local/test_exit_statuses.py::test_a_search_ends_on_a_signal_that_comes_while_it_forks`, and `test_a_search_ends_on_a_signal_that_comes_just_after_it_has_forked`.
