# Slowing all timers stretched a leader's lease

**How it showed.** A correct toy's leader timed its lease by the monotonic clock, and its follower by the time of day. With the leader cut off and `"timers": "*"` in force, both led at once.

**Found by.** A test of what [an earlier fix](a-chosen-winner-broke-a-lease.md) had left.

**Cause.** That ordering slowed every monotonic clock, a leader's too, and never the time of day.

**Fix.** It leaves a leader's clock alone, as the other orderings do. A store's leader in service is still slowed, since it times the leases with which a restart races, and to slow those is the ordering's purpose.

**What is left.** That leader, and one that Winnow does not know of. To slow the time of day too would take a change to the timekeeper, which was not tried. Replicas that compare monotonic times are not correct: no two machines share that clock.

**Test.** `test_slowing_all_timers_stretches_no_lease`, whose second case is expected to fail.
