# A chosen winner breaks a lease by the time that it lost while it was paused

**This bug is open.**

**How it showed.** The replay of a clean trace of a sound controller had two leaders at once, and exited with 1.

**Found by.** An independent check of [a fix](bug-a-winner-made-up-for-time-from-before-the-lease.md).

**Cause.** A clock's lost time is written off only while its machine is in reach of the leader. A paused one is not, but heartbeats wait in its socket. Once resumed it reads them, and then makes the time up.

**Fix.** None has been tried yet. A paused machine should count as in reach.

**Test.** `test_nor_by_the_time_that_it_lost_while_it_was_paused`, which is expected to fail.
