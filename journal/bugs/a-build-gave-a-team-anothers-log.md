# A team could download another's replay log

**How it showed.** One team had a trace replayed. Another fuzzed the same build, and then got the log.

**Found by.** An independent check of the clients and teams at 8c64a323.

**Cause.** A log was granted to the only team that seemed to have its build, and jobs of replays were not counted.

**Fix.** A file is a team's only if the team sent it, or a record or history of one of its jobs names it. Archived jobs count too.

**Test.** `tests/farm/frontend/api/test_teams.py::test_to_have_the_build_of_a_replays_log_gives_no_right_to_it`.

**Cost.** On a farm with teams, to fetch a log reads the team's histories until one names it. An archived job's file, or a refusal, also reads every job's log.
