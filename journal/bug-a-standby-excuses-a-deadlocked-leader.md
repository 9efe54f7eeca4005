# A standby excuses the only serving replica, though that is deadlocked

**This bug is open.**

**How it showed.** The leader deadlocked, and its switches connected anew. `record` exited with 0, for a target that checked only `crash`.

**Found by.** An independent check of [a fix](bug-deadlocked-replicas-were-taken-for-standbys.md).

**Cause.** The leader then counts as a standby, and is caught only if no replica reads. A standby that reads but never speaks, or whose channels are down, is taken to have read.

**Fix.** None has been tried yet. A replica should count only if it has spoken to a switch.

**Test.** `test_nor_does_a_standby_excuse_the_only_replica_that_served`, which is expected to fail.
