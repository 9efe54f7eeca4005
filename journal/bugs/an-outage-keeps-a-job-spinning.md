# A job whose tasks could not be done kept trying at full speed, and did not say why

**How it showed.** While the stores took no blobs, every attempt was lost, until the search had used up its budget and ended `not-certified`. With three machines, one of which made bad logs, a job wrote to the ledger once a second for ever. With two machines, jobs stood still with no reason, and the metrics showed every worker as busy.

**Found by.** An independent review of `422eb5c`.

**Cause.** A failure that was blamed on the worker had no effect on the job. Workers that no task could use were counted neither as idle nor as resting.

**Fix.** Lost attempts count towards no budget. After four such failures in a row on several machines, a job tries with one worker and pauses between tries. A job that is held up by that, or by the lack of a machine, says so in its `reason`. Such a job keeps its place among the active ones, since another would fare no better. `winnow_short_of_machines` has an alert.

**Test.** `test_a_job_is_certified_once_the_stores_take_blobs_again`, `test_a_job_whose_third_machine_makes_bad_logs_says_so_and_tries_it_seldom`, `test_workers_that_may_not_take_the_waiting_task_are_not_counted_as_busy`.

**Cost.** A job resumes up to 5 s later after an outage.
