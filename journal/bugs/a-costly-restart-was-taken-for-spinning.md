# A restart that took much CPU was taken for spinning

**How it showed.** On busy cores, `test_a_restart_does_not_wipe_out_a_deadlock` had no verdict in 4 of 9 runs: "replica 0 was busy for 0.6 s without a pause". So had, on any machine, every restart of a controller that needs more than twice `grace` of CPU to start.

**Found by.** The test suite.

**Cause.** Winnow, and not the test. A replica that is busy for twice `grace` and changes nothing is taken to spin, and that held while it was starting too.

**Fix.** That time begins only once every process is ready, listens and has loaded, or has used up its `startup`.

**Test.** `tests/testbed/test_deadlocks.py::test_a_restart_that_takes_much_cpu_is_not_taken_for_spinning`.
