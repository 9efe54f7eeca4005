# A chosen winner breaks a lease by the time that it lost while it was paused

**How it showed.** The replay of a clean trace of a sound controller had two leaders at once, and exited with 1.

**Found by.** An independent check of [a fix](a-winner-made-up-for-time-from-before-the-lease.md).

**Cause.** A clock's lost time is written off only while its machine is in reach of the leader. A paused one is not, but heartbeats wait in its socket. Once resumed it reads them, and then makes the time up.

**Fix.** Every clock's lost time is written off for as long as anyone may hear the leader: until its own process is paused, or cut from all other machines.
That mends two more cases. A winner that had been down made up for that time after its restart. And a leader counted as unheard if only another process of its machine was out.

**Test.** `test_no_lease_is_broken_by_time_lost_during_a_pause` and `test_no_lease_is_broken_by_time_lost_while_heartbeats_still_passed`, in `tests/replay/test_leases.py`.

**Cost.** While a partition cuts only one of the leader's channels, or only what it receives, or leaves it a minority of its peers, the winner is not hurried, and only its rivals are slowed. Such an election may come later than it was recorded, by up to a third of the ordering's `wait`.
