# The example with etcd failed about 3 times in 100

**How it showed.** `winnow record` in docs/several-processes.md reported that the `watcher` had exited with status 5.

**Found by.** The test suite. An independent check at 8c64a323 found the cause.

**Cause.** The page was wrong, and the verdict right. If member 0 led, the partition could leave etcd with no leader at the reset. `etcdctl watch` then reconnects, is refused, and exits.

**Fix.** The watcher tries again, as a real controller must. Moving the reset was the other choice, but the fuzzer could still have made the same faults.

**Test.** `test_a_pages_commands_run[docs/several-processes.md]`, unchanged.
