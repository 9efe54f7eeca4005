# A fuzz run passed with only its store upgraded

**How it showed.** A new build whose controller cannot start passed, since its only upgrade was narrowed to Redis.

**Found by.** An independent check of upgrades and invariants at 3cb07e16.

**Cause.** Any `controller-upgrade` counted as the one that a run owes.

**Fix.** The fuzzer owes one of a whole replica, and its run does not pass if some process never ran as the new build.

**Test.** `test_the_fuzzer_owes_an_upgrade_of_every_process`.
