# `fixed` passed a bug whose other failures it had not replayed

**How it showed.** On a farm with no workers, `winnow fixed` said "Fixed" and exited with 0, while the bug stayed open. And a failure whose original the retention had deleted was passed over, although its result was there and still failed.

**Found by.** Its author, while reading the code for other cases.

**Cause.** The verdict was given without the replays that could overturn it. Of a failure with the bug's own sequence of faults, only the original was replayed.

**Fix.** With no workers the check is inconclusive, unless the bug has one failure or is marked as fixed already. A deleted original's result is replayed in its place. A duplicate whose only trace has been deleted is still passed over and counted, since nothing is left to replay.

**Test.** `test_a_fix_is_not_recorded_while_no_worker_can_replay_the_bugs_other_failures`, `test_the_result_of_a_failure_is_replayed_if_its_original_was_deleted`.

**Cost.** A bug with several failures cannot be called fixed by its id until a worker is back. Its result can still be checked as a file.

## Two more cases

**How it showed.** A build mended one of a bug's two failures, and crashed on the other with another exception. `winnow fixed` said "None fails", and closed the bug. And if the farm went out of reach during the replays on the user's machine, it exited with 0 without the other failures.

**Found by.** An independent check of the clients.

**Cause.** Every replay that was no hit counted as a pass. An error in looking the bug up was taken for an error in recording the verdict.

**Fix.** A replay that another violation ends, in or after the inputs that led to the recorded one, is made again, and the check is inconclusive if that goes on. So it is if the farm does not answer before the other failures have been replayed.

**What is left.** A failure whose every replay is cut short earlier, by another bug, is passed over and counted. A bug may have thousands of long traces, so to wait for those would keep it open until every other bug was fixed.

**Test.** `tests/farm/test_leftovers.py`, whose last test is expected to fail, and `test_no_build_passes_if_the_farm_goes_before_the_other_failures_are_replayed`.

**Cost.** If a true fix lays bare another bug at the same input of some failure, the check is inconclusive until `winnow split` has taken that failure out. With the farm out of reach, even a bug with one failure is inconclusive.
