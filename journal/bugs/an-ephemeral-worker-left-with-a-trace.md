# An ephemeral worker left with a failing trace

**Found by** a reading of promise J45.

**Cause.** After SIGTERM an agent left within 7 s, and at once if it heard no coordinator. That suits a disk which stays.

**Fix.** An ephemeral agent that holds a trace keeps trying for ten minutes, and the recipe for Kubernetes allows for that.

**What is left.** A machine that is destroyed between a run's failure and the farm's receipt takes that one trace with it. No protocol can prevent that, since the trace begins on that machine. The night counts the run as lacking or lost.

**Test.** `test_an_ephemeral_agent_that_is_told_to_stop_waits_out_an_outage_with_its_traces`.
