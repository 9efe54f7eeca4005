# A job with costly replays can wait over 30 s for its turn while machines are lost

**This bug is open.**

**How it showed.** Under the full load, with one sick worker, a job resumed 2.5 s after the fault. From 56 s after it, the job started no replay for 31.3 s, and `python -m chaos` called the promise of 30 s broken. The machine was overloaded.

**Found by.** The project's check of a running farm.

**Cause.** Only for a minute after a loss do waiting jobs go first. After that a job gets its fair share of workers' time, so costly replays come seldom, and the check of a log takes a turn too. That job had one turn for such a check, and its next 19 s later.

**Fix.** None. To put waiting jobs first at all times would give a flood of jobs, or one with long replays, far more than its share.

**Test.** `test_a_job_with_costly_replays_starts_one_every_30_s_for_as_long_as_a_loss_lasts` is expected to fail.
