# A run whose invariant could not judge it was made again until it passed

**How it showed.** An invariant's script called a missing program just when it had something to complain of, and so exited with 127. A worker answered as for any failed task, which is given out again, and `winnow fixed` replaced the replay and said "Fixed".
So it was with status 126, and with a function that raised an exception in a bad state of the network. One that looped for ever in such a state had its run stopped at the time limit, and made again too.

**Found by.** Its author, while reading the code for other cases.

**Cause.** Those errors were taken for the user's or the machine's, and so to say nothing about the controller.

**Fix.** Once the start-up has ended, such an error may be the controller's doing, as a flood is. So may a fuzzing run that reaches its time limit or its watchdog's, unless somebody has stopped its process with a signal.
The coordinator [holds such an answer](one-sick-machine-failed-campaigns.md), and the check of a fix is inconclusive unless the old build goes wrong so too. An error during the start-up was at first still only a failed task, as an independent check found. It now counts as [a failed start](a-greedy-run-was-made-again-until-it-passed.md).

**Test.** `test_an_invariant_that_trips_may_have_met_a_bug` and `test_so_may_one_that_never_returns` in `tests/farm/worker/test_endless_loops.py`, and `test_nor_is_one_that_once_keeps_an_invariant_from_being_run` in `tests/fixes/test_broken_builds.py`.

**Cost.** A sound controller's campaign has no verdict if its invariant trips now and then, or if one of its runs takes ten minutes more than a second for each event.
