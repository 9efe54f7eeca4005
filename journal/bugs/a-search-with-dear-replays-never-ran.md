# A search whose replays seemed dear never got a worker

**Found by.** An independent check of the farm's limits at 8211b88c.

**How it showed.** On three workers, one search started no replay in 310 s, while 63 others with the same share started 785.

**Cause.** A job with under half a worker had to save up half the cost of its next task. Debts fade, so it could never save more than 300 times its share. The cost was a first guess, which only a replay could have corrected.

**Fix.** A job with no worker pays for its task afterwards. Debts are [compared in seconds behind the share](../one-tree-for-places-workers-and-stops.md), which grow as fast for any share, and they last for two rounds of all jobs' tasks.

**Cost.** A job with dear replays may be one replay ahead of its share.

**Tests.** `test_a_search_whose_replays_seem_dear_gets_its_turns_among_many_cheap_ones`, `test_every_team_and_every_job_of_a_random_mix_has_its_share_of_the_time`.
