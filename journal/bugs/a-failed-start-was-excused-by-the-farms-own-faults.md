# A build's failed start was excused by the farm's own faults

**How it showed.** In a simulation, a build failed to start in one replay of five. The retries on that worker failed because their logs could not be saved, and the job ended with five clean answers.

**Found by.** An independent reading of the check of a fix.

**Cause.** Any three setbacks made the worker a suspect, and a suspect's answer was dropped. Two minutes of an outage did the same, since the worker seemed to be lost. And the dispatcher forgot that a failure was a failed start when it put it down to the worker, so a campaign's next worker was not asked to prove that the build starts.

**Fix.** Only retries in which the build fails again can excuse it, and the time runs only while some worker is at work. After 20 retries that the farm has spoilt, the answer counts.

**Test.** `test_a_failed_start_counts_though_its_first_retries_fail_for_the_farms_reasons`.
