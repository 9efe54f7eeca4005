# A restart wiped out a deadlock, and the run was called clean

**How it showed.** `fuzz` exited with 0 in 9 of 16 runs of a toy that deadlocked six to ten times in each, since the fuzzer's own restarts ended the deadlocks. So did `record`, if its scenario restarted the replica. The target checked only `crash`.
A build that deadlocked before a trace's restart had clean replays, and so had a controller whose switches had all connected anew since its deadlock.

**Found by.** An independent check of a fix.

**Cause.** Winnow [looked for a deadlock](a-deadlocked-replica-counted-as-finished.md) only at the end of a run.

**Fix.** The probe is also sent before each group of inputs that has a crash, wipe, pause or partition, and those inputs wait until it has been read. A search's replays do the same, so that their timing is that of the recording.
A replica must also [read its new connections](deadlocked-replicas-were-taken-for-standbys.md) if it has no others. Eight of eight such runs of the toy now exit with 4.

That probe is not sent while a machine is down, paused, cut off or slowed, since a sound replica may be waiting for it, nor in the replays of an older trace, whose bug may need the kill to come during a sleep.
So after a settle, Winnow also notes the connections on which a replica that no fault hinders has left something unread. If that lasts for all of `grace`, and the replica then loses those connections, the run has no verdict.

**One case is a limit.** Where no probe comes between a deadlock and a restart that ends it within about one and a half times `grace`, it is not seen. It looks just like a sound replica that was killed in a short sleep.
Nor is it seen if all the switches connect anew that soon, and another machine is still out at the end of the run.

**Test.** `tests/testbed/test_deadlocks.py`, and `test_a_restart_does_not_wipe_out_a_deadlock` in `tests/testbed/test_bad_controllers.py`. `tests/testbed/test_look_alikes.py` has a replica that waits for a paused peer and one that waits for itself. Their messages are the same, so both pass, with a warning that a deadlock is not ruled out. To give no verdict instead would cost a correct controller that blocks on its peers every night.

**Cost.** One unrecorded message on [each connection](the-probe-before-a-fault-covered-sixteen-switches.md) before such a fault, and a new field in the header. To kill a replica in a sleep in which it reads nothing, a scenario must have no settle between the input and the crash, and the fuzzer now does so only within a group of inputs.
And one question to the kernel for each connection, at most twice in each `grace`, which a search's replays do without.
