# A worker that is destroyed takes its last failing trace with it

**How it showed.** A run fails, and its machine is gone for good before the upload ends. The run is made again from its seed. If the bug is a race, it may stay away, and the campaign passes "besides 1 lost run".

**Found by** an independent reading of the documents at 9623d6fa, which admitted it and had no test.

**Cause.** A trace is made on one machine, and it takes time to copy.

**Fix.** None is possible: however early the copy begins, the machine can die before it. [That time is now only the upload's](failing-traces-waited-for-a-pack.md). If the worker could tell of the failure first, the night says that it lacks a trace, and does not pass. To pass no campaign that has lost any run would leave every large night unjudged.

**Test.** `test_a_failing_trace_outlives_a_worker_that_is_destroyed_as_it_hands_that_in`, which is expected to fail.
