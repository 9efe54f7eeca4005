# A failing trace was lost while its worker read the bundle back

**Found by** an independent check of the operator's tools at 62aec971. With a bundle of 2 GiB, SIGTERM or SIGKILL left no trace in the outbox or on the farm.

**Cause.** After a failure, the worker hashed the whole build to rule out damage, and only then saved the trace.

**Fix.** It saves the trace first, as unchecked, and drops it if the build proves damaged. An agent that leaves or starts again hands it in without that check.

**Cost.** If the build was damaged and the agent also ends in that time, the farm gets a failure that no other machine can reproduce. It stays unsorted, and fails its night.

**Test.** `test_a_failing_trace_outlasts_an_agent_that_ends_while_it_reads_the_build_back`.
