# A team lost its replay log once another had submitted that file

**How it showed.** The owner got 404 for a log of its own certificate.

**Found by.** An independent check of the clients and teams at 8c64a323.

**Cause.** The histories were not read once any team had a mark on the file.

**Fix.** Another team's mark decides nothing.

**Test.** `tests/farm/frontend/api/test_teams.py::test_of_two_teams_with_one_build_only_the_one_whose_job_made_a_log_gets_it`.

**Cost.** To refuse another team's trace takes longer.
