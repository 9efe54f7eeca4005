# A first build that seldom starts could pass

**Found by** a reading of the known issues at 8c64a323. After four failed starts, its run went to another worker, where one good start was enough.

**Cause.** A correct build gives the same four starts on a machine that lacks a library. To leave such a campaign unjudged would let one sick machine spoil them all.

**Fix.** The next worker first starts the build 12 times. A failure after a good start stands, since that machine can run it. The lost start is in the job's record, so a takeover does not forget it.

**Cost, and what is left.** Up to two minutes for each run that a sick machine has lost. A timed night relies on its many runs.

**If the first worker then starts it,** the build is flaky or the machine was repaired. That passed too. Now that worker's next clean run of the build has no verdict, and says why. A true repair so costs one run its verdict, unless the worker is restarted. Starts that failed under load do not count. A build that never comes back to that worker is still excused, since one unfit machine must not spoil every night.

**Test.** `test_a_build_that_failed_to_start_elsewhere_must_start_many_times_in_a_row`, `test_a_build_must_still_prove_that_it_starts_after_its_job_was_taken_over`, `test_four_failed_starts_in_a_row_count_against_a_build_too`.
