# After a second restore, an old tombstone can still delete a trace

**This bug is open.**

**How it showed.** A farm had been restored once. Its retention deleted a trace under a fast clock, the disks were replaced, and a backup was restored. After the tombstone's date one old disk returned, and all three copies went. The backup still had the trace.

**Found by.** An independent check of [a fix](bug-a-fast-clocks-tombstone-deleted-a-restored-trace.md).

**Cause.** A restore saves the ledger's generation plus one, but the ledger goes on naming the old one. So a second restore saves a generation that has been deleted before.

**Fix.** None has been tried yet. The restore should record the generation, or take one that no earlier life of the farm can have used.

**Test.** `test_nor_on_a_farm_that_has_been_restored_before`, which is expected to fail.
