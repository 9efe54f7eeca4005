# The retention could not free any trace from before a restore that was undone

**How it showed.** A backup was restored, and that was undone by restoring the ledger that a store had set aside. The retention then called the old traces deleted, and their files stayed on the disks.

**Found by.** An independent check of the operator's tools.

**Cause.** The first restore saves every blob under a new base of generations. The ledger that was set aside does not know that base, and the retention deletes only under the bases that it knows. A restore from a ledger alone uploads nothing anew.

**Fix.** A restore's record also lists the bases under which the farm holds the blobs that the ledger names and that were not uploaded. If the stores cannot be listed at that moment, run the restore again.

**Test.** `tests/farm/operate/test_backup_faults.py::test_the_retention_frees_a_trace_after_a_restore_was_undone`.
