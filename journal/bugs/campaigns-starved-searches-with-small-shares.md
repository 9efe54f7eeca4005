# Campaigns starved searches that were each due less than a worker

**How it showed.** On a farm of three workers, a night's campaigns took all three. Its searches began no replay for over three minutes, and ran again as soon as the night was cancelled.

**Found by.** An independent check of a fix. It saw this twice on a real farm, and had no script that repeats it. Another check, of this fix, found the second cause.

**Cause.** A campaign was stopped only for a job that lacked a whole worker of its share. And the share of campaigns was rounded up once for each coordinator, so that three coordinators kept three workers for a share of 0.3.

**Fix.** A job that has had no worker for 10 s lacks one, however small its share. Only campaigns beyond their own share, and speculative replays, are stopped for it. That share is rounded up once for the whole farm.

**Test.** `tests/farm/coordinator/test_scheduler.py::test_campaigns_give_way_to_searches_that_are_each_due_less_than_a_worker`, and `test_the_share_of_campaigns_is_rounded_up_once_and_not_for_each_coordinator`.
