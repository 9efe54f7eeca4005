# A run that took too much was excused on no evidence, or blamed on too little

**How it showed.** All three cases are from the simulation.
A controller took too much memory in one run, and its retries then failed because the stores had no room. The campaign passed. So it did if that run's worker had just failed another task.
And one worker with lower limits than the others of its machine failed a sound campaign.

**Found by.** Its author, while reading the code for other cases.

**Cause.** Any failure of a retry counted as a sign that the machine was sick. A worker's second failure in a row was always put down to the worker, whatever the first had been. And a retry went to any worker of the machine.

**Fix.** A retry counts only if its worker blames the task. If the worker cannot make it for 120 s, the held run counts, as if the machine had gone. A failure that may be the controller's bug begins a new row of failures, unless the one before was of that kind too. Retries go to the very worker, as long as that is there.

**Still open.** A farm of one machine still holds no run, so there a worker with lower limits than the others costs a verdict each time that it begins to fail. `test_a_worker_with_lower_limits_fails_no_campaign_on_a_farm_of_one_machine` is expected to fail.

**Test.** `test_a_retry_that_its_worker_could_not_make_excuses_no_machine`, `test_a_greedy_run_counts_though_its_worker_has_just_failed_another_task` and `test_a_sick_worker_beside_a_sound_one_fails_no_campaign`, in `tests/farm/simulation/test_sick_campaigns.py`.

**Cost.** A sick machine that spoils a run, and then has a full disk for two minutes, costs that campaign its verdict. Each of a campaign's `held_runs` has the new key `worker`.
