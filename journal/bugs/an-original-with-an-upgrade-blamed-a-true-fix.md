# An original with an upgrade in it blamed a true fix

**How it showed.** One replica was upgraded, and another then crashed as the old build. The result had no upgrade, and the new build passed it. With `--original`, `fixed` said that the bug was still there.

**Found by.** An independent check of the verdicts on builds at 3cb07e16.

**Cause.** Only the result was asked whether its failure is the old build's own. The original's replicas begin as the old build, whichever is checked.

**Fix.** If only another trace than the result fails, and the old build fails in that by itself, the check is made again with restarts for its upgrades. Only the new build then runs.

**Cost.** Such a check takes up to twice as long.

**Test.** `test_an_original_in_which_a_replica_failed_before_its_own_upgrade_is_tried_on_the_build_itself`.
