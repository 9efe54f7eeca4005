# A coordinator whose temporary disk was full answered 500

**How it showed.** With 25,000 jobs, 86 of 250 requests for a status got 500.

**Found by.** An independent check of the stores at 8c64a323.

**Cause.** Beyond 32 MiB the catalog of jobs spilled to a temporary file with no journal. A failed write broke reads, and could corrupt the table.

**Fix.** The catalog stays in memory. To answer 503 and start afresh would have left the coordinator useless for as long as the disk was full.

**Cost.** A coordinator's memory grows with the records of the jobs that are not yet archived, also beyond 32 MiB.

**Test.** `tests/farm/frontend/api/test_true_answers.py::test_the_catalog_of_jobs_needs_no_room_on_a_disk`. The case that first showed it was rerun with `configure --no-tls`, since it speaks plain HTTP.
