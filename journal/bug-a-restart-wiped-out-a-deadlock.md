# A restart wiped out a deadlock, and the run was called clean (partly open)

**How it showed.** `fuzz` exited with 0 in 9 of 16 runs of a toy that deadlocked six to ten times in each, since the fuzzer's own restarts ended the deadlocks. So did `record`, if its scenario restarted the replica. The target checked only `crash`.

**Found by.** An independent check of a fix.

**Cause.** Winnow [looked for a deadlock](bug-a-deadlocked-replica-counted-as-finished.md) only at the end of a run.

**Fix.** After a settle, Winnow notes the connections on which a replica that no fault hinders has left something unread. If that lasts for all of `grace`, and the replica then loses those connections, the run has no verdict. Of eight such runs of the toy, seven now exit with 4.

**One case is still open.** A deadlock that a restart ends within about one and a half times `grace` is not seen. It looks just like a sound replica that was killed in a short sleep.
To put the kill off until the replica has read its messages would tell them apart, but would hide each bug that needs a kill with messages unread, so that was not built.

**Test.** `test_a_restart_does_not_wipe_out_a_deadlock` in `tests/testbed/test_bad_controllers.py`. The test after it shows the open case, and is expected to fail.

**Cost.** One question to the kernel for each connection, at most twice in each `grace`. A search's replays do without it.
