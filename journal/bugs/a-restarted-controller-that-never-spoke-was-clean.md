# A restarted controller that never spoke again was called clean

**How it showed.** After a restart, a toy accepted its switches and read from them, but never sent them anything. With `crash` as the only invariant, `record` exited with 0.

**Found by.** An independent check of a fix.

**Cause.** Winnow asked only whether the controller had spoken at some time in the run, and the probe for a deadlock is content if it is read.

**Fix.** That probe also waits while every replica has connections, and none has spoken on any of them. If that lasts, the run has no verdict. This does not apply while a fault is in force, for whose end a sound controller might be waiting.

**Test.** `tests/testbed/test_deadlocks.py::test_a_restarted_controller_that_reads_but_never_speaks_is_not_clean`.

**Cost.** A fault that cuts a replica off now waits for the first word of a restarted controller, as it already waited for it to read.
