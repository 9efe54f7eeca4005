# A late pack was forgotten with the coordinator that had taken it

**How it showed.** A worker brought a new bug's trace after its night had passed. The coordinator acknowledged it and was killed. The night still passed, and no bug listed the failure.

**Found by.** An independent check of the farm under network cuts at 3cb07e16.

**Cause.** Only that coordinator's memory said that the ended night's log had grown.

**Fix.** It changes the night's record before it answers, which makes every coordinator read the log again.

**Cost, and what is left.** One read of the jobs for each pack, which concurrent packs share.

**Test.** `test_a_pack_that_comes_after_its_night_is_counted_though_its_coordinator_then_dies`.
