# A store that missed a restore doubled its blobs

**How it showed.** One of five stores was down during `winnow restore --replace`. Once it was back, each blob that it held had six copies: 18 copies had become 33. Nothing was lost.

**Found by.** An independent check of [a fix](a-second-restore-is-in-reach-of-an-old-tombstone.md).

**Cause.** A restore drops a blob's earlier copies with tombstones that have no date. The returning store found its copy newer than those, and [kept it as the next generation](an-old-tombstone-deleted-a-new-copy.md). Repair then made three copies of that.

**Fix.** Such a tombstone names its *heir*, the generation under which the restore has saved the blob. The store renames its copy to that. So it still drops nothing on the word of a tombstone with no date, and the copy keeps its own date. If it is then a fourth copy, it goes as any surplus does, once three others have been read and checked. A date on the tombstones would have let a wrong clock delete a copy that is wanted.

**Test.** `test_a_store_that_was_away_during_a_restore_does_not_double_its_blobs`. `tests/farm/storage/blobs/test_restores.py` simulates submissions, the retention, restores that may break off, lost disks, wrong clocks and late deletions. It lost nothing in 300 seeds, and does lose the trace if a restore's base is counted and not drawn.

**Cost.** A restore's tombstones have one more field, and an earlier release reads them as having no date. If the stores' tombstones for one copy disagree, it is kept as the next generation, as before.
