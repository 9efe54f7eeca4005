# The logs in a search's work folder were taken for results

**Found by** an independent check of the core at 9623d6fa. 8c64a323 has it too.

**How it showed.** A search that ends at its limit keeps `RESULT.work`. `winnow regress` on the folder round it said "7 fixed bugs: 7 back" of one bug, and pytest collected seven tests.

**Cause.** Both take each `.trace` below a folder, and the replays' logs have that ending.

**Fix.** Both pass over a replay's log that lies in a work folder, unless it is asked for by name.

**Test.** `test_the_logs_in_a_searchs_work_folder_are_not_taken_for_results`.
