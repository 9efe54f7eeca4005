# Failures stayed queued after a coordinator had started from a checkpoint

**How it showed.** Sixty failures of two controllers were waiting, a checkpoint was made, and one coordinator was restarted. Over 50 then stayed `queued` for good.

**Found by** an independent record of clients' requests at 9623d6fa. 8c64a323 has it too.

**Cause.** Each coordinator claims its own among the first few jobs that are due. The order of those depended on records that a checkpoint drops. So each coordinator came to a point where its first three all belonged to another.

**Fix.** Waiting failures are ordered by their latest records alone. And no such difference can stop the farm any longer, in the queues of campaigns either: a coordinator itself claims a job that it has seen due for 8 s, one at a time. The ledger accepts only one claim.

**Cost.** The waiting failures are sorted at each look.

**Tests.** `test_the_latest_records_alone_give_the_same_choices_as_all_of_them`, `test_no_job_waits_for_ever_for_a_coordinator_that_does_not_think_it_is_due`.
