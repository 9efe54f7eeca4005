# `replay` took a violation with no verdict for bad input

**How it showed.** A controller crashed after a call out of the run had been refused. `record` exited with 4 and kept the trace. `replay` of that trace exited with 2, and its JSON had no attempts.

**Found by.** A review of the fix that keeps such traces.

**Cause.** An error that ended a replay made it count as never run, and dropped the violation that it had seen.

**Fix.** Unless the controller failed to start, the attempt keeps that violation as a doubted one. `replay` then reports it, and exits with 4.

**Test.** `test_a_replay_that_sees_a_violation_and_cannot_judge_it_is_inconclusive` in `tests/testbed/test_failing_traces.py`.
