# One sick worker could leave a sound trace uncertified, or fail its job

**How it showed.** The controller did not keep its switches on one worker of four. That worker got each inconclusive replay again, and 9 of 10 jobs ended `not-certified`. One outline that could not be decoded failed a job at once, and one of 33 kB took 1 GiB of a coordinator's memory. A machine with several workers could also fail a job with reports that had no witness or were too long to record, with two logs of one run id, or by failing six tasks.

**Found by.** An independent review of `422eb5c`.

**Cause.** An answer that came to nothing was counted against the job, whoever gave it. The coordinator trusted the worker's own process to have checked an answer's form.

**Fix.** `coordinator/setbacks.py` compares machines and workers. After three setbacks in a row, while others are left, further ones do not count and that place is tried only every 15 s. The coordinator checks each report's form and size, and unpacks an outline only up to 64 MiB. A replay that flooded has no log to check, so it counts against a certificate only once two machines have seen floods.

**Test.** `tests/farm/simulation/test_setbacks.py`; `test_no_answer_of_one_machine_fails_a_job`, `test_one_outline_that_makes_no_sense_does_not_fail_a_job` and `test_an_outline_cannot_take_a_coordinators_memory`.

**Cost.** A machine that has recovered may be left out of a job for up to 15 s.
