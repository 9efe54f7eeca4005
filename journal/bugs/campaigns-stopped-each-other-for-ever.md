# Campaigns that need several cores stopped each other for ever

**How it showed.** Four campaigns with `cores = 4` shared twelve workers. None ended, since each was stopped for another every few seconds, and began its run again.

**Found by.** An independent check of the scheduler.

**Cause.** Each was due three workers. The one with none lacked three, and each of the others had one too many.

**Fix.** Fuzzing lacks only whole runs.

**Test.** `test_campaigns_that_need_several_cores_do_not_stop_each_other_for_ever`.
