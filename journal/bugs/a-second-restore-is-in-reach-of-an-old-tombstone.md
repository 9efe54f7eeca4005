# After a second restore, an old tombstone could still delete a trace

**How it showed.** A farm had been restored once. Its retention deleted a trace under a fast clock, the disks were replaced, and a backup was restored. After the tombstone's date one old disk returned, and all three copies went. The backup still had the trace. The same could happen to a trace that was submitted again after a restore, and under `--replace` to one whose deletion was still on its way.

**Found by.** An independent check of [a fix](a-fast-clocks-tombstone-deleted-a-restored-trace.md).

**Cause.** A restore counted on from the generation in the backup's ledger. But a backup cannot know which generations were used and deleted after it was made.

**Fix.** A restore draws one of 9 × 10¹¹ bases at random, saves every blob under it, and records it in the ledger that it puts in place. Later submissions count from that base. The retention deletes only under the bases that its own ledger has, so no earlier ledger can name the new one, even while it is still running under `--replace`. No clock is involved. Once a blob is saved anew, the restore drops the farm's earlier copies of it, with tombstones that have no date and so remove nothing elsewhere.

**Test.** `test_no_old_tombstone_reaches_a_trace_on_a_farm_that_is_restored_twice` and `test_no_old_tombstone_reaches_a_trace_that_is_submitted_again_after_a_restore` in `tests/farm/operate/test_backup_faults.py`.

**Cost.** Stores of an earlier release neither take nor see files with such long generations. Each blob that the farm had already costs one more call and a tombstone. Some room is never freed: the books and counts of a night that was open in the backup, and copies under a base that the restored ledger does not know, unless the restore has replaced them. A store that was away at first [doubled its blobs](a-store-that-missed-a-restore-doubles-its-blobs.md).
