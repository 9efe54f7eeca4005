# One unfit machine failed a search while the others were paused

**How it showed.** In the simulation, a search ended with "6 tasks in a row came to nothing". All six ran on one machine that lacked a library, while the three healthy ones were paused.

**Found by** reading the code.

**Cause.** The census forgets a worker after 20 s. The unfit machine then looked like the whole farm, so its failures were the job's.

**Fix.** While fewer than three machines are known, others are assumed to be away. The job waits, and its status names the machines on which it fails.

**Cost.** On a farm that really has only one or two machines, a controller that never starts now waits with that status, unless `trust_one_machine` is set. Such a farm could not certify it anyway.

**Test.** `test_one_unfit_machine_ends_no_search_while_the_others_are_paused`.
