# Jobs of replays and urgent jobs fell behind ordinary work

**Found by.** Runs of several nights at the release, and independent checks of the farm and its pages at 8211b88c.

**How it showed.** Beside 75 searches on three workers, 3 of 12 jobs of one replay had a place, and none ended in a minute. Seven urgent searches each had a share of 0.2, and a normal one 0.3. An urgent campaign waited behind a normal one. No page said why a job waited, or that it was urgent.

**Cause.** All of a team's jobs of replays were one group among the searches' groups. Four to one held between the classes, however many jobs each had. Fuzzing's share was rounded up once for the whole farm, so a normal campaign could hold the only such worker.

**Fix.** Jobs of replays are a branch of their own, with as many places and workers as all searches. The weight of urgent work grows with its count of jobs, so that each gets a third more than a normal one. Each team's urgent and normal fuzzing is rounded up by itself. A job's page gives its share and who has the rest.

**Cost.** While jobs of replays can use them, a team's searches get only half of the workers that fuzzing leaves.

**Tests.** `test_jobs_of_replays_do_not_wait_for_searches_that_overfill_the_farm`, `test_each_of_many_urgent_jobs_gets_more_than_a_normal_one`, `test_an_urgent_campaign_starts_within_2_s_beside_urgent_searches_and_a_normal_campaign`, `tests/farm/scheduling/test_waiting.py`.
