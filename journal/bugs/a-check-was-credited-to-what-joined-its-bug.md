# A check was credited to results that it had never replayed

**Found by.** An independent check of the nights at 8211b88c, and a review of the design.

**How it showed.** A smaller result joined a bug while `winnow fixed` ran, and the bug was closed though that result still failed. A night passed after one trigger had been split off a cleared bug and another had joined it. A night replayed only eight of a closed bug's other triggers.

**Cause.** A check was stored for an entry, and a night named an entry's triggers by their count.

**Fix.** A check [names the failures that it has replayed](../facts-about-builds.md). A bug is fixed only by a check that has left none of its triggers out, and a night replays whatever is not yet clean on its digest.

**Test.** `test_a_fix_is_not_credited_to_a_result_that_joins_during_its_check`, `test_a_road_that_takes_the_place_of_one_that_was_split_off_is_replayed` and `test_a_night_replays_every_road_of_a_closed_bug`.

**Cost.** Each night stores one entry for each known bug, and replays each trigger beyond the ninth five times.
