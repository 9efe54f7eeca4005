# A finished campaign waited for its check while long ones held the other machines

**How it showed.** Beside three long campaigns on four machines, one of 50 events was still running after 70 s, with no reason given. In the simulation, its own worker could also be given a long run, and be stopped for the check twice a second, though it might not make that check.

**Found by.** An independent check of a record of requests at 62aec971.

**Cause.** Campaigns share one claim on the workers, which cannot say which machines one of them bars. Fuzzing was also never stopped for a campaign whose share was under one worker.

**Fix.** A campaign whose check is overdue gets a claim of its own, and is served as a search is. The check is overdue after 10 s, or after as long as the run took if that is more, since runs like it end within that time. It is so at once if tasks would be stopped for it anyway.

**Cost.** The youngest run on another machine is stopped, and begins again.

**Test.** `test_a_short_campaign_is_checked_though_long_ones_hold_all_other_machines`.
