# The check of an urgent campaign's run stopped replays in a loop

**Found by** an independent check of a farm under load, after the other fixes of the scheduler. 8c64a323 has it too.

**How it showed.** Two urgent campaigns of one build ran beside a job of long replays. When the first run ended, one worker was given a replay, and stopped, up to 19 times. Only time was lost.

**Cause.** A run's check may not go to the machine that made the run. But campaigns share a claim, which knows no bars, so the youngest task was stopped for it, and that was on the barred machine. The check got a claim of its own at once only if the shared one had no worker.

**Fix.** It also does if the shared claim is urgent.

**Test.** `test_the_check_of_an_urgent_campaigns_run_stops_no_replays_on_its_maker_in_a_loop` in `tests/farm/simulation/test_campaign_shares.py`. It saw 63 to 70 stops without the fix, and allows 4.
