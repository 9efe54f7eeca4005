# An operator could not fetch another team's job by a short id

**How it showed.** `winnow status` showed the job, and `winnow fetch` said that there was none. Likewise `GET /v1/jobs?before=` gave an empty last page for a short or unknown id.

**Found by.** An independent check of the clients and teams at 8c64a323.

**Cause.** The team of an id, and the start of a page, were looked up by whole ids only.

**Fix.** Both take the start of an id. One that several teams have is refused as ambiguous, and an unknown `before` gets 404.

**Cost.** None.

**Test.** `tests/farm/frontend/api/test_true_answers.py::test_an_operator_finds_another_teams_file_by_a_short_id`, and the test after it.
