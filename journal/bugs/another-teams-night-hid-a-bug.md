# Another team's night made a night pass

**Found by** an independent check of the clients at 8c64a323. With an operator's token, the open bug of a former name was not replayed.

**Cause.** The command tells former names by the list of nights, and an operator gets those of all teams.

**Fix.** It asks for its own team's.

**Test.** `test_another_teams_night_hides_no_bug_of_a_former_name`.
