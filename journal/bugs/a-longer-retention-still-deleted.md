# After the retention was raised, the farm still deleted a trace by the old one

**How it showed.** With a retention of one day, a trace of two days was spared because its job was open. The retention was then raised to 365 days, and the job cancelled. The next sweep deleted the trace.

**Found by.** An independent check of a fix.

**Cause.** The [sweep's place](the-retention-stopped-after-a-restart.md) lists the old traces that were still needed. Their age was never looked at again, and the list now outlives the restart that changes the setting. No release had this bug.

**Fix.** Each trace's age is held against the present retention just before it would be deleted. One that is young again stays on the list until it is due.

**Test.** `tests/farm/records/test_trace_registry.py::test_a_trace_that_was_spared_is_judged_by_the_retention_that_holds_now`.
