# One coordinator without the blobs slowed a flooded night on every worker

**How it showed.** With one coordinator's blob port blocked, a night fell from 15.6 failing runs a second to 1.2.

**Found by** an independent record of clients' requests at 9623d6fa.

**Cause.** An agent offered each trace to a random coordinator, and forgot who had not answered. So one offer in three cost 11 s, during which its worker made no run.

**Fix.** An agent avoids such a coordinator for five minutes. Once it would avoid them all, it starts afresh.

**Cost.** Each agent still waits 11 s once in those five minutes.

**Test.** `test_a_coordinator_that_cannot_take_failing_traces_costs_an_agent_only_one_wait`.
