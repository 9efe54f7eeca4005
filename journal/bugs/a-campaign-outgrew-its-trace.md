# A campaign that outgrew its trace had its honest workers taken for liars

**How it showed.** A run ends before its trace is full. If a campaign had asked for more events than that, the worker still called the run clean. By the code, the machines that check such a claim then reject it,
so the run is made three times, three workers are discredited for that job, and it fails with "its trace does not show 200000 clean events".

**Found by.** Its author, while reading the code for other cases. An independent review of `422eb5c` had named the case as one that it did not reach.

**Cause.** The early end was added to the fuzzer, and the worker's report did not know of it.

**Fix.** The worker says how many events there was room for, and the campaign fails at once with that reason. A night's runs may end early anyway, and are not affected.

**Test.** `test_a_campaign_that_outgrows_its_trace_says_so_and_does_not_claim_to_be_clean`. It stands in for the run, which would need a trace of hundreds of megabytes.
