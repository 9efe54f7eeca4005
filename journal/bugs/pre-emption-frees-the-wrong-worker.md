# A starving job could have the one worker that it may not use stopped again and again

**How it showed.** When surveys came to need two machines, a job in the simulation had no worker for 80 s. Meanwhile the same worker's replay was stopped for it every 0.6 s. A check of a log could wait in the same way.

**Found by.** The test suite.

**Cause.** The scheduler spared a worker only if no waiting job could use it. Jobs that had their share counted too, and got the worker straight back.

**Fix.** Only the jobs that are short of workers count.

**Test.** `test_no_task_is_stopped_on_a_worker_that_the_starving_job_may_not_use`.
