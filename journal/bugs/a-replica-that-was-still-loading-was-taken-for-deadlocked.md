# A restarted replica that was still loading was taken for deadlocked

**How it showed.** A sound toy listened at once, loaded for 12 s, and only then served its switches. With `grace` 2 and `startup` 30, it had no verdict after any restart, and so in no run of `fuzz`.

**Found by.** An independent check of a fix.

**Cause.** [The probe for a deadlock](a-restart-wiped-out-a-deadlock.md) gave every replica four times `grace` to read, even one that had only just been started.

**Fix.** The probe also waits for what is left of `startup` since the latest restart of a process.

**Test.** `tests/testbed/test_deadlocks.py::test_a_restarted_replica_that_listens_before_it_has_loaded_gets_all_of_startup`.

**Cost.** A controller that deadlocks, or never finishes its work, soon after a restart is waited for by up to `startup` longer, once in a run.

## The invariants were held against it too

**How it showed.** With an invariant such as `one-master`, the same toy was reported for a violation, `grace` after it listened.

**Fix.** `grace` does not run while a restarted replica listens but has not spoken to a switch, for `startup` at most. An invariant's command is not run meanwhile.
A standby is not waited for, since it may never speak, and would buy the leader time. The exception is the [last one to have served the switches](a-restarted-leader-excused-a-slow-takeover.md), if no other is left to take over.

**Test.** `test_no_invariant_is_held_against_a_restarted_replica_that_is_still_loading`, `test_no_command_judges_a_restarted_replica_that_is_still_loading` and `test_a_restarted_standby_buys_a_slow_leader_no_time`.

**Cost.** A replica that hangs before it speaks has its violation reported `startup` later. A violation that the others mend late, but while it is still loading, is not reported. That was already so for a replica that listens last.

**Two cases are limits.** A replica that greets its switches and loads afterwards looks just like one that has loaded and is wrong. To wait `startup` after every restart would pass every bug that is mended late.
A standby that is loading looks like any other standby, and so does an old leader whose vote the only other running replica needs. Only a `ready` condition can tell.
`tests/testbed/test_look_alikes.py` has a right and a wrong controller for each, whose messages are the same. Both get the violation, with a warning that the replica may still have been loading, and `ready` then tells them apart.
