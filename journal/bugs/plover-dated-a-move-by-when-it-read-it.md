# The correct Plover failed after a pause

**How it showed.** A host moved three times while a backup was paused, and was cut off once that resumed.

**Found by.** An independent check of upgrades and invariants at 3cb07e16, as a lead.

**Cause.** The fault was Plover's. It dated a move by when it read it, so an old one beat the latest.

**Fix.** A replica that has stood still for 0.2 s dates what it then reads from before that.

**Test.** `test_the_moves_that_a_paused_replica_reads_late_undo_no_later_one`.
