# The Action kept a trace without its bundle

**How it showed.** The Action failed a pull request, and kept the trace as its artifact. On any other machine `replay`, `minimize` and `fixed` refused that trace, since the only copy of the build had gone with the runner.

**Found by.** An independent check of the clients.

**Cause.** The trace was copied, and a trace names a bundle only by its hash.

**Fix.** It is exported as a standalone file, which holds the bundle too. If that fails, the plain trace is kept, and the job fails and says so. A fuzzer that dies no longer takes its failures along either: up to 20 of them are kept.

**Test.** `test_the_trace_that_is_kept_replays_once_the_runner_is_gone`, `test_what_the_fuzzer_found_before_it_died_is_kept`.

**Cost.** The artifact has one copy of the bundle for each trace.
