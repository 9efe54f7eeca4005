# The status of packed failures went back

**Found by** an independent check of the storage at 8c64a323. A second coordinator gave 404 for a class of packed failures, and later an older version.

**Cause.** A request for a status read the latest jobs, but not the latest counts.

**Fix.** It reads the counts too, if the id is that of a class.

**Test.** `test_a_coordinator_that_never_listed_bugs_gives_the_latest_status_of_packed_failures`.

**Cost, and what is left.** One more read of the ledger for such a request.
