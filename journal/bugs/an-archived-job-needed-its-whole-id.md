# An archived job needed its whole id

**How it showed.** `winnow status` said "there is no job" to the start of an archived job's id. If a listed job's id began alike, it gave that job's status with no word.

**Found by** an independent reading of the documents at 8c64a323, and the second case by reading the code.

**Cause.** Short ids were looked up in a coordinator's memory, which archived jobs have left.

**Fix.** The ledger can be read by the start of a log's name, through its index. A short id is looked up there too, and is refused if it may mean two jobs.

**Cost.** One more read of the ledger for a short id, and none for a whole one.

**Test.** `tests/farm/records/test_checkpoint.py::test_the_start_of_an_archived_jobs_id_gives_it`.
