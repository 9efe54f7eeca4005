# Making the first team took stored builds from their owner

**How it showed.** A build that 2683dbf had saved for replays got 404 once a second team existed.

**Found by.** An independent check of the clients and teams at 8c64a323.

**Cause.** That release wrote no mark of the team, and the builds in jobs of replays were not counted.

**Fix.** A team has each stored build that one of its jobs has replayed on.

**Test.** `tests/farm/frontend/api/test_teams.py::test_a_team_has_the_files_that_only_its_jobs_name_even_once_archived`.

**Cost.** None.
