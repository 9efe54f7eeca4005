# A restarted leader excused a slow takeover

**How it showed.** Three replicas had standbys that accept no switch. The leader was restarted, and came back as a standby. Another needed ten times `grace` to take over, and the run was called clean.

**Found by.** An independent check of [a fix](bug-a-replica-that-was-still-loading-was-taken-for-deadlocked.md).

**Cause.** `grace` stood still while the last replica to have served the switches might be loading. The old leader is that replica for exactly as long as the takeover is outstanding.

**Fix.** It is waited for only if the replicas that have been running since it last served are no majority without it. In a pair, the other one is enough.

**Test.** `test_nor_does_the_old_leader_buy_a_slow_takeover_any_by_coming_back_as_a_standby` and `test_but_it_may_load_for_long_if_the_others_are_too_few_to_take_over`, in `tests/testbed/test_deadlocks.py`.

**Cost.** A controller whose standbys never take over is blamed while its leader loads, as it is while that leader is down.
