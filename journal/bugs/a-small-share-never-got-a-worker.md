# A job that was due less than one worker never started

**How it showed.** An urgent campaign of a team that was due one worker stayed queued behind that team's long one. So did a normal campaign, or the check of its run, behind four long urgent ones on four workers.

**Found by.** An independent check of the scheduler.

**Cause.** Its share was rounded down, and that of the others up. It waited for a turn, but a campaign can hold a worker for hours.

**Fix.** After 10 s with no worker, and if it is behind its share, one task is stopped of a campaign that has more than its own. That must keep another task or be due less, so that it cannot take the worker back.

A search or a check gets one in the same way, but only if fuzzing has every busy worker. The first fix lacked that condition, and three searches on three workers then stopped a campaign 35 times in nine simulated minutes.

**Cost.** The campaign that is stopped begins its run again. Two equal ones on one worker still run one after the other.

**Test.** `test_a_campaign_that_is_due_less_than_a_worker_gets_its_turn_beside_long_ones`, and the random mixes beside it.
