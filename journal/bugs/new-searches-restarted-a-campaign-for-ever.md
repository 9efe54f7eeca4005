# New searches restarted a campaign for ever

**Found by.** An independent check of the farm's limits at 8211b88c.

**How it showed.** Beside five searches on four workers, a campaign of 24 s was begun 12 times in 122 s, and never ended.

**Cause.** Each new kind of failure stops a task of the job that is furthest above its share. A campaign with one worker and a share of 0.4 always was. Nothing remembered that it had been stopped before, so a stream of urgent jobs did the same to a long replay.

**Fix.** [One rule picks every task that is stopped](../one-tree-for-places-workers-and-stops.md), and it leaves fuzzing its only run while searches have workers to pass on. A job that has lost work to a stop has its next try shielded for twice as long.

**Cost.** An urgent job can wait for a shielded task if it needs that very machine, or if the farm has one worker.

**Tests.** `test_new_kinds_of_failure_stop_replays_and_not_the_only_campaign`, `test_a_long_task_ends_though_urgent_jobs_keep_coming`.

**Since then.** An independent check found that a night's task stayed shielded to its end if its later runs were all shorter than the one that was stopped. The shield now ends with its first run.
