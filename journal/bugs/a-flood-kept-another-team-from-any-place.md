# One team's flood kept another team's failure from any worker

**Found by.** An independent check of the farm's limits at 8211b88c. A trial of its pages showed the second case.

**How it showed.** A night of 40 s left over a hundred failures, each a group of its own. Another team's only failure then stayed queued for as long as it was watched. And six failures that would have matched a known result within seconds waited for 22 minutes behind four long searches.

**Cause.** The places for nights' failures were counted for the whole farm, and given by age. A job with no place has no claim, so the teams' weights never saw it. A search kept its place for up to 1,000 worker-seconds.

**Fix.** [Places are dealt down the same tree as workers](../one-tree-for-places-workers-and-stops.md). Once all of a night's searches are past the 40 replays that a match takes, it may begin one more, up to twice its places. Campaigns' plans take turns when there are more of them than places.

**Cost.** A small farm may have twice as many of a night's searches under way, so each long one can end later.

**Tests.** `test_one_nights_flood_of_new_violations_keeps_no_other_nights_failure_waiting`, `test_a_failure_gets_a_first_look_beside_long_searches_up_to_twice_the_places`, `test_a_late_plan_gets_a_run_before_more_plans_than_workers_have_made_all_theirs`.
