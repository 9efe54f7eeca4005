# Two tests of deadlocks needed an idle machine

**How it showed.** On busy cores, the replay of a build that deadlocks was inconclusive, as its test wanted, but was not called the controller's doing.

**Found by.** The test suite.

**Cause.** The test, and not Winnow. When the machine is overloaded, a replay with no violation rightly says nothing about the controller. The test beside it, which wants a miss, counted on an idle machine in the same way.

**Fix.** Both tests rule the machine's trouble out. The first now also requires that the reason names the replica that stopped reading.

**Test.** `test_a_build_that_deadlocks_before_a_restart_has_no_clean_replay` and `test_an_older_traces_restart_does_not_wait_for_the_replica`, in `tests/testbed/test_deadlocks.py`.
