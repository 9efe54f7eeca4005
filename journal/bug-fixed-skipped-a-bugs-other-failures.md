# `fixed` passed a bug whose other failures it had not replayed

**How it showed.** On a farm with no workers, `winnow fixed` said "Fixed" and exited with 0, while the bug stayed open. And a failure whose original the retention had deleted was passed over, although its result was there and still failed.

**Found by.** Its author, while reading the code for other cases.

**Cause.** The verdict was given without the replays that could overturn it. Of a failure with the bug's own sequence of faults, only the original was replayed.

**Fix.** With no workers the check is inconclusive, unless the bug has one failure or is marked as fixed already. A deleted original's result is replayed in its place. A duplicate whose only trace has been deleted is still passed over and counted, since nothing is left to replay.

**Test.** `test_a_fix_is_not_recorded_while_no_worker_can_replay_the_bugs_other_failures`, `test_the_result_of_a_failure_is_replayed_if_its_original_was_deleted`.

**Cost.** A bug with several failures cannot be called fixed by its id until a worker is back. Its result can still be checked as a file.
