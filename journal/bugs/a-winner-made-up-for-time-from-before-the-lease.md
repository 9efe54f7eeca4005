# The replay of a clean trace broke a lease, if the leader was cut off in two steps

**How it showed.** A sound toy's leader was cut from replica 2, and 40 s later from the rest. The recording was clean. In every replay two replicas led at once, and that was saved as a finding.
A written ordering did the same in a recording, if the partition healed for a while, or if the ordering stood on an earlier line.

**Found by.** An independent check of a fix.

**Cause.** [The chosen winner](a-chosen-winner-broke-a-lease.md) could make up for all the time that it had lost since the ordering began. But a lease runs from the last heartbeat, so what was lost before that was pure gain on the leader: 13 s of those 40.

**Fix.** A clock's lost time is written off for as long as its machine can hear from the leader's, directly or through others. Nothing changes for a leader that is paused or cut off at one stroke.

That went by machines, and left [other cases](a-paused-winner-breaks-a-lease.md), which were mended later.

**Test.** `test_no_lease_is_broken_in_the_replay_of_a_leader_cut_off_in_two_steps` and `test_no_lease_is_broken_by_time_lost_while_a_partition_had_healed` in `tests/replay/test_leases.py`.

**Cost.** While the leader is cut from only some of its peers, the winner is not hurried at all, and only its rivals are slowed. Such an election may come later than it was recorded, by up to a third of the ordering's `wait`. What that does to the rate of replays was not measured.
