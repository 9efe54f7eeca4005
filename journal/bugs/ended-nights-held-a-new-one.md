# Ended nights kept a new one from starting

**How it showed.** A coordinator restarted with its blob port blocked, on a farm with 90 ended nights. A new night whose home it was was still `queued` after 75 s.

**Found by** an independent record of clients' requests at 9623d6fa. 8c64a323 has it too.

**Cause.** After a start, a coordinator looks at every ended night. Open nights had their turn in the same pass, in which each ended one waited for a timeout.

**Fix.** Open nights go first, and the ended ones take turns for a second between two looks at those.

**Cost.** With many ended nights, a coordinator takes longer to get through them after its start.

**Test.** `test_ended_nights_keep_no_new_one_waiting_at_a_coordinator_that_starts_without_the_blobs`.
