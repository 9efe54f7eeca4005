# A worker that hangs held up the same job again and again

**How it showed.** In the simulation one worker of four hung in every task, and kept calling. Its task was taken back after 40 minutes, and it was given the job's next one at once.

**Found by.** An independent check of the running farm.

**Cause.** A hang counted like a task that fails in a second: it took three in a row to bench the worker, and then for only 15 s.

**Fix.** After one hang the worker gets no task of that job for as long as the hang lasted. That ends if too few machines are left without it, or if the job has waited 15 s for it. Each job can still lose the time of one hang to such a worker.

**Test.** `test_a_worker_that_hangs_costs_a_job_the_time_of_only_one_task`.

**Cost.** One job goes without a worker that has recovered, for 40 minutes or more.
