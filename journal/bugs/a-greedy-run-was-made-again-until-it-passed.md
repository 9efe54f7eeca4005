# A run whose controller ran away with the memory was made again until it passed

**How it showed.** A controller allocated without end in one run, and never again. Its campaign ended with "no violation", and a night with `--count` exited with 0. Only the worker's log told of the first run.

**Found by.** An independent check of a fix, with a real shortage of memory.

**Cause.** A run that ended in an error was a failed task, and a failed task is given out again. That held for a run that passed a worker's limit, that the kernel killed, that flooded, and whose controller did not start.
Besides, the worker marked its child as the kernel's first victim only after the sandbox had started, so the mark reached the sandbox's small outer process, and not the controller.

**Fix.** The worker says whether a failed task may be the controller's bug. The coordinator [holds such an answer](one-sick-machine-failed-campaigns.md), and drops it only if the same machine fails every retry and another does not. A night counts a held run even if the retry finds a known bug, or the night ends first; a second check found that missing. The child now sets the mark itself.

A run whose controller does not start is [dealt with on its worker](a-failed-start-was-made-again-until-it-passed.md).

**Test.** `test_a_controller_that_takes_too_much_only_now_and_then_passes_no_campaign` in `tests/farm/simulation/test_sick_campaigns.py`. `test_to_take_too_much_may_be_a_bug_that_comes_only_now_and_then` and the tests after it in `tests/farm/worker/test_limits.py`.
`test_a_held_run_counts_however_its_retry_ends` in `tests/farm/simulation/test_night_accounts.py`.

**Cost.** If another program uses up a worker's memory for a moment, a sound controller's run there has no verdict, and its campaign or night says so. The kernel does not tell who had used the memory. A worker's `Failed` answer has the new field `may_be_a_bug`.
