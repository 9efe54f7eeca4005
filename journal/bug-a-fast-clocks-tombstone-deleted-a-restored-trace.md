# A tombstone that a fast clock had dated deleted a restored trace

**How it showed.** The retention deleted a trace while the farm's clock was fast. The disks were replaced and a backup restored. After the tombstone's date had passed, one store came back with its old disk, and all three restored copies went.

**Found by.** An independent check of a fix.

**Cause.** [A copy goes if it is older than the tombstone](bug-a-copied-tombstone-looked-new.md), and only clocks said so.

**Fix.** A restore on an unused farm saves each trace as the next generation, which no tombstone of the backup's generation touches. That needs no clock. Clocks still decide [on a farm that was restored before](bug-a-second-restore-is-in-reach-of-an-old-tombstone.md), if the trace was deleted, submitted again and deleted again since the backup, or if the restore needed `--replace` and found none of the tombstones.

**Test.** `tests/farm/operate/test_backup_faults.py::test_a_restored_trace_is_out_of_reach_of_a_tombstone_on_a_disk_that_returns`.

**Cost.** A farm that has lost its ledger and kept its blobs holds each restored trace twice.
