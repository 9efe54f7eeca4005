# An urgent job that was due less than a worker waited for 10 s

**How it showed.** Four teams' long campaigns held four workers. One team's urgent campaign started after 10 s, where 2 s are promised.

**Found by.** An independent attempt to break [an earlier fix](a-small-share-never-got-a-worker.md).

**Cause.** Such a job may stop another's task only once it has stood still, and that took 10 s whatever its priority.

**Fix.** For an urgent job it takes half a second.

**Test.** `test_an_urgent_campaign_that_is_due_less_than_a_worker_starts_within_2_s`.
