# A worker whose disk hung kept its task, and so its job, for ever

**How it showed.** With one worker's file system frozen, a job made no replay for 700 s, while three workers were idle.

**Found by.** An independent review of `422eb5c`.

**Cause.** The worker waited for its disk in a thread, and went on calling. A task's limit covered only the sandbox, and a coordinator gave up only on silent workers.

**Fix.** A worker writes to its disk every second. If that takes 8 s, it drops its task and falls silent. For any other hang, every assignment has a deadline at the coordinator. A task that is still held 10 s after an order to stop is taken back, since all its permits have run out by then.

**Test.** `test_a_job_goes_on_elsewhere_when_its_workers_disk_hangs`, `test_a_task_that_outlasts_its_limit_goes_to_another_worker`.

**Cost.** A disk that stalls for over 8 s costs the task that was running. A hang that is not the disk's costs twice the task's limit and 20 minutes, since a build may take that long to install.
