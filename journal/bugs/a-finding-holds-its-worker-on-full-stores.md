# A finding held its worker while the stores were nearly full

**How it showed.** A coordinator gives no answer to a worker's failing trace while the stores have no room for new work. A worker's outbox that gets no answer still waited after 700 s of simulated time. It has not been timed on a whole farm.

**Found by.** An independent check of the running farm.

**Cause.** A fuzzing task ended with the receipt of its trace, and waited for that until the task was stopped or taken for hung, which is after 40 minutes or more. The trace stays on the worker's disk, and is handed in once there is room.

**Fix.** After a minute the worker says that its trace is undelivered, and is free. The campaign then waits without a worker, says why, and ends once the trace has a job. If that takes an hour, the worker's disk may be lost, and the run is made again. If it is clean then, [the campaign has no verdict](a-clean-run-hid-a-trace-that-was-turned-away.md).

**Test.** `test_a_finding_that_the_farm_has_no_room_for_does_not_hold_its_worker`, and `test_a_campaign_waits_without_a_worker_for_a_trace_that_the_farm_has_no_room_for`.

**Cost.** A worker's answer has a new field. A coordinator of an earlier release ends such a campaign with no verdict, and the trace still gets its job. A night starts no new shift in place of one that waits.
