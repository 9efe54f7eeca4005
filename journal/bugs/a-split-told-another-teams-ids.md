# A split completed the ids of other teams' jobs

**How it showed.** `winnow split BUG 81fe` answered "job 81fedae6a941219a2648 is not a failure of bug ...", and that was another team's job.

**Found by.** An independent check of the teams at 8211b88c.

**Cause.** `Catalog.find` searched all teams unless it was given one, and the split gave none.

**Fix.** The split names its team. The parameter has no default any more, so no caller can forget it.

**Test.** `tests/farm/frontend/api/test_named_files.py::test_a_split_does_not_complete_the_id_of_another_teams_job`.
