# A campaign stays unjudged for a late failure that has since been certified

**How it showed.** A campaign had passed on its second run. Its first worker came back with a failure that was recorded while the machine stood still, so the campaign became unjudged. The failure was then certified, and the campaign did not become `failed`.

**Found by.** An independent reading of the code at 9623d6fa, and then the simulation.

**Cause.** An open campaign waits for that search. An ended one has no coordinator, and is changed only when the trace arrives.

**Fix.** Every coordinator notes from the jobs' records which doubtful failures have been confirmed, and fails their ended campaigns by compare-and-set. It works that out again after a restart, so no crash can skip one.

**Test.** `test_a_doubtful_failure_that_comes_after_its_campaigns_end_fails_it_once_certified`.
