# Slowing all timers stretched a leader's lease

**How it showed.** A correct toy's leader timed its lease by the monotonic clock, and its follower by the time of day. With the leader cut off and `"timers": "*"` in force, both led at once.

**Found by.** A test of what [an earlier fix](a-chosen-winner-broke-a-lease.md) had left.

**Cause.** That ordering slowed every monotonic clock, a leader's too, and never the time of day.

**What was tried.** The ordering left a leader's clock alone, unless it was a store's leader in service. That cured the toy. But the test suite then missed Osprey's `inherited-key` in 4 of 8 recordings on a busy machine, probably since its masters' clocks ran eight times as fast as their store's. So it was undone.

**What is left.** The bug is open. To slow the time of day too would take a change to the timekeeper, which was not tried. Replicas that compare monotonic times are not correct: no two machines share that clock.

**Why it gives no safe answer either.** That would be no verdict after any such slowing. But a replay slows the clocks just when a restart races with a lease, which is what Osprey's `inherited-key` needs: of ten fresh results, that bug's was the one that kept this ordering. The doubt cannot be kept to controllers that read the time of day, since every logger does. That was reasoned, and not built.

**Test.** `test_slowing_all_timers_stretches_no_lease` is expected to fail.
