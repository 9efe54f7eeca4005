# A check on a branch hid a bug from a night

**Found by** an independent check of nights at 8c64a323. The night was still replaying other bugs, and then passed with "0 bugs".

**Cause.** A bug counted as present only if the night's build was the last that it was seen in. The command and the farm asked that at different times.

**Fix.** A bug is present if it was ever seen in a build with that digest. As it takes the request, the farm stores each open bug of the project as present, absent by replays, or undecided. An undecided one keeps the night from passing, also after a merge.

**Test.** `test_a_check_on_a_branch_hides_no_bug_from_a_night_that_is_starting`, `test_an_open_bug_that_nobody_has_replayed_costs_a_night_its_verdict`, `test_a_merge_during_a_night_drops_no_doubt_about_a_bug`, `tests/farm/triage/test_model.py`.
