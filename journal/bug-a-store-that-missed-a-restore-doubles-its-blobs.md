# A store that missed a restore doubles its blobs

**This bug is open.**

**How it showed.** One of five stores was down during `winnow restore --replace`. Once it was back, each blob that it held had six copies: 18 copies had become 33. Nothing was lost.

**Found by.** An independent check of [a fix](bug-a-second-restore-is-in-reach-of-an-old-tombstone.md).

**Cause.** A restore drops a blob's earlier copies with tombstones that have no date. The returning store finds its copy newer than those, and [keeps it as the next generation](bug-an-old-tombstone-deleted-a-new-copy.md). Repair then makes three copies of that.

**Fix.** None was built. A date on the tombstones would let a wrong clock delete a copy that is wanted. To drop the copy once three stores have another generation is not safe either, since a deletion of that other generation may be on its way. Either would risk data to save room.

**Test.** `test_a_store_that_was_away_during_a_restore_does_not_double_its_blobs`, which is expected to fail.
