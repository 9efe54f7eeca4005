# A worker that hangs held up the same job again and again

**How it showed.** In the simulation one worker of four hung in every task, and kept calling. Its task was taken back after 40 minutes, and it was given the job's next one at once.

**Found by.** An independent check of the running farm.

**Cause.** A hang counted like a task that fails in a second: it took three in a row to bench the worker, and then for only 15 s.

**Fix.** After one hang the worker gets no task of that job for as long as the hang lasted. That ends if too few machines are left without it, or if the job has waited 15 s for it.
The coordinator's other jobs, campaigns too, avoid the worker for five minutes. Once such a task has succeeded elsewhere, they avoid it for as long as the hang lasted, and twice as long after each further one, up to a day. So a job that hangs everywhere takes no worker from the others. Coordinators tell each other in their bulletins which workers they avoid.
A campaign now says so, as other jobs do, if no worker that is there may do its task.

**Test.** `test_a_worker_that_hangs_costs_a_job_the_time_of_only_one_task`, `test_other_jobs_avoid_a_worker_that_hangs_but_not_one_whose_job_hung`, `test_what_one_coordinator_has_learned_of_a_hanging_worker_spares_the_others` and `test_a_campaign_that_needs_another_machine_says_so`.

**Cost.** Jobs go without a worker that has recovered, for 40 minutes or more. It costs one task's deadline to learn that a worker hangs, and again once the coordinator that learned it is lost.
