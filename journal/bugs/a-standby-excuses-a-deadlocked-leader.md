# A standby excuses the only serving replica, though that is deadlocked

**How it showed.** The leader deadlocked, and its switches connected anew. `record` exited with 0, for a target that checked only `crash`.

**Found by.** An independent check of [a fix](deadlocked-replicas-were-taken-for-standbys.md).

**Cause.** The leader then counts as a standby, and is caught only if no replica reads. A standby that reads but never speaks, or whose channels are down, is taken to have read.

**Fix.** The last replica to have served the switches is no standby until another serves them. That replaces the rule that some replica must read.

**Test.** `test_a_standby_does_not_excuse_the_only_replica_that_served`, and for the sound side `test_standbys_are_not_blamed_while_the_leaders_channels_are_down`, in `tests/testbed/test_deadlocks.py`.

**Cost.** A run gets no verdict if its leader stands down and stops reading, while every channel of the new leader is down. From outside, that looks just like this bug.
