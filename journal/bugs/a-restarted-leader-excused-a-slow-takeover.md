# A restarted leader excused a slow takeover

**How it showed.** Three replicas had standbys that accept no switch. The leader was restarted, and came back as a standby. Another needed ten times `grace` to take over, and the run was called clean.

**Found by.** An independent check of [a fix](a-replica-that-was-still-loading-was-taken-for-deadlocked.md).

**Cause.** `grace` stood still while the last replica to have served the switches might be loading. The old leader is that replica for exactly as long as the takeover is outstanding.

**Fix.** It is waited for only if no other reachable replica has been running since it last served. Whichever replica serves next has then been restarted, and silent until it serves, so no running replica's takeover is excused.
The first versions of this fix also waited if the others were no majority. That still passed a slow takeover in a pair, or among three with one down, since Winnow cannot know whether a takeover needs a majority.

**Test.** `test_an_old_leader_that_returns_as_a_standby_buys_a_slow_takeover_no_time`, `test_a_slow_takeover_counts_if_only_one_of_three_is_left_to_make_it` and `test_an_old_leader_may_load_for_long_if_no_other_is_left_to_take_over`, in `tests/testbed/test_deadlocks.py`.

**Cost.** A controller whose remaining standbys do not take over is blamed while its leader loads, even if they need that leader's vote. That is [the older bug](a-replica-that-was-still-loading-was-taken-for-deadlocked.md), which is open again for this case, since a false alarm is the lesser harm.
