# A rolling upgrade blamed the build that had fixed the bug

**Found by.** An independent check of the nights at 8211b88c.

**How it showed.** In a night with `--upgrade-from`, a replica that was still the old build crashed by a closed bug. Plain nights of the new build, and of every later one, then failed. With that bug muted, the upgrade's night failed whenever such a failure was still being sorted at its end.

**Cause.** A run in which any replica had been upgraded counted as the new build's. The replays of a bug's other failures ran such traces with the old build in them. And a muted bug that was fixed did not count as muted.

**Fix.** A failure of an upgrade is marked so (`is_of_an_upgrade`). It counts in nights of upgrades, but is no fact about the new build until a replay has shown that. If the old build fails in such a trace by itself, it is replayed with restarts for its upgrades. A night takes every muted bug for muted.

**Test.** `test_the_old_builds_crash_in_an_upgrade_is_not_held_against_the_new_one`, `test_the_failure_of_an_upgrade_is_not_held_against_the_new_build_until_it_is_replayed` and `test_a_night_waits_for_failures_that_may_be_of_a_bug_which_is_muted_and_fixed`.

**Cost.** Up to four more replays for each such trace that fails. The upgrade's own night still fails for the old build's bug unless that is muted. Failures that 8211b88c has stored keep the build that they were given.
