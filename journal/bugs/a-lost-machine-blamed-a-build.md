# The loss of a machine made a failed start count against a correct build

**How it showed.** One of four machines lacked a library, and a job of replays said "5 of 5". If that worker was killed while it was being retried, the job said "4 of 5". The simulation gave the same answer if a fit machine was away instead.

**Found by.** An independent check of a record of requests at 62aec971.

**Cause.** A held answer counted once its worker had stayed away for two minutes. And no answer was held unless three other machines had been heard in the last 20 s.

**Fix.** The answer of a lost worker is dropped and its replay is made again, just as if the worker had died a moment sooner. That machine is still one of the two that a job may spare. So that a busy farm does not drop the answers of a flaky build this way, a worker that is due for a retry gets it before any other job's task. A job that has too few fit machines waits for more, and says so.

**Cost.** On a farm of three machines with an unfit one, the check of a build waits, where it was inconclusive. With `trust_one_machine` it is inconclusive as before.

**Test.** `tests/farm/simulation/test_unfit_machines.py`.
