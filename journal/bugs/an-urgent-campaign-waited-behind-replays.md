# An urgent campaign waited behind replays

**Found by** an independent check of a farm under load, at 6ab5cabb.

**How it showed.** Five workers made a normal job's replays of 20 s. An urgent campaign got its first worker after 5.4 to 6.4 s, where 2 s are promised.

**Cause.** Only a job with a claim of its own could be urgent. Campaigns share their claims, and went first only once they starved.

**Fix.** An urgent claim of campaigns may stop other jobs' tasks for as many whole runs as it is due. To round that up, as for a search, would have urgent campaigns that outnumber the workers stop each other in turn. So one that is due less than a whole run still waits for its turn behind replays.

**Test.** `test_an_urgent_campaign_has_its_share_within_2_s_though_long_replays_hold_all_workers` in `tests/farm/simulation/test_campaign_shares.py`, and the test after it.
