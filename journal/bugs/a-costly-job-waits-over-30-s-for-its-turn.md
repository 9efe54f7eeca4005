# A job with costly replays could wait over 30 s for its turn while machines are lost

**How it showed.** Under the full load, with one sick worker, a job resumed 2.5 s after the fault. From 56 s after it, the job started no replay for 31.3 s, and `python -m chaos` called the promise of 30 s broken. The machine was overloaded.

**Found by.** The project's check of a running farm.

**Cause.** Only for a minute after a loss did waiting jobs go first. After that a job got its fair share of workers' time, so costly replays came seldom, and the check of a log takes a turn too. That job had one turn for such a check, and its next 19 s later.

**Fix.** For as long as the farm has fewer workers than it had, up to an hour, a job that has started no replay for 18 s goes first. That does not hold on a crowded farm, where it would give a flood of jobs all the workers.
The same holds while a worker keeps calling but rests, has failed its latest task, or is avoided for a hang.

**Test.** `test_a_job_with_costly_replays_starts_one_every_30_s_for_as_long_as_a_loss_lasts`, and `test_a_job_starts_a_replay_every_30_s_while_unhealthy_workers_keep_calling`. The first case was not run again on a real farm.

**Cost.** While workers are missing or sick, and for an hour after some have been taken away for good, a job with costly replays or a small share can get well over its share.
