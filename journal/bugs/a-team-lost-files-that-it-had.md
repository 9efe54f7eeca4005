# A team got 404 for a restored bundle, and for its jobs' plans

**How it showed.** Once one team had sent a lost bundle again, the others got 404 for it. On a farm with teams, so did everyone but operators for a job's `explanation` and `campaign.plan`.

**Found by.** An independent check of the clients and teams at 8c64a323.

**Cause.** Noting the loss cleared every team's mark. The catalog did not count those two files as a job's.

**Fix.** The marks are only set aside until the bundle is saved again, and a team has those files of its jobs too.

**Cost.** None.

**Test.** `tests/farm/frontend/api/test_teams.py::test_a_lost_bundle_that_one_team_sends_again_is_back_for_all_that_had_it`, and the test after it.
