# A restarted replica that was still loading was blamed

**How it showed.** One that greeted its switches, or listened as a standby, before it had loaded got a violation with a warning.

**Found by.** An independent reading of the documents at 8c64a323.

**Cause.** With no `ready`, its greeting was taken for the end of its start.

**Fix.** If the violation would not count without that replica, it gets the rest of `startup`. A violation that still stands then counts. One that has ended gives no verdict, since a replica that had loaded and was late looks the same. A replay does not wait for the violation that it seeks.

**Cost.** Such a failing run lasts up to `startup` longer, which is mostly skipped. A takeover of 10 s that needs a restarted replica's vote now gets status 4, and needs `ready` to get 1.

**Test.** `test_a_replica_that_is_still_loading_looks_like_one_that_is_late_to_claim_its_switches`, `test_no_invariant_is_held_against_a_replica_that_greets_before_it_loads`.

**What failed.** An independent attempt to break that fix found that any restart excused a target's own invariant on every replica. One that needs only a majority is now judged again without the restarted ones: `test_a_restart_excuses_a_targets_own_invariant_only_on_the_restarted_replica`.
