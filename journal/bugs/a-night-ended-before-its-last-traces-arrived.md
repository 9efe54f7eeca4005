# A night ended before its last failing traces had arrived

**How it showed.** On a busy machine, the GitHub Action failed a sound change: "The farm lacks 2 failing traces". `fuzz --keep-going` had really lost them.

**Found by.** The test suite.

**Cause.** A shift that is stopped reports its counts at once, while its last trace still waits in the worker's outbox. The night ended without waiting for that trace. On a farm it arrived later. Under `fuzz --keep-going` the outboxes are in a temporary folder, which was removed. If the shift had not reported either, as after Ctrl-C, nothing told of the loss.

**Fix.** A night that lacks a counted trace waits for it, for as long as it waits for its last shifts. `fuzz --keep-going` empties its workers' outboxes before it reports.

**Test.** `tests/farm/simulation/test_night_accounts.py::test_a_night_waits_a_while_for_a_failing_trace_that_is_on_its_way`, and `tests/cli/local/test_keep_going.py::test_a_failure_that_is_still_being_handed_in_when_the_night_ends_is_kept`.

**Cost.** A night whose trace never arrives ends 15 s after its hours. `fuzz --keep-going` waits up to two minutes for its outboxes.
