# Campaigns starved searches that were each due less than a worker

**How it showed.** On a farm of three workers, a night's campaigns took all three. Its searches began no replay for over three minutes, and ran again as soon as the night was cancelled.

**Found by.** An independent check of a fix. It saw this twice on a real farm, and had no script that repeats it.

**Cause.** A campaign was stopped only for a job that lacked a whole worker of its share.

**Fix.** A job that has had no worker for 10 s lacks one, however small its share. Only campaigns beyond their own share, and speculative replays, are stopped for it.

**Test.** `tests/farm/coordinator/test_scheduler.py::test_campaigns_give_way_to_searches_that_are_each_due_less_than_a_worker`.
