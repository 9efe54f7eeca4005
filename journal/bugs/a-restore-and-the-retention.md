# A restore brought back deleted traces, and could lose one that it had put back

**How it showed.** A backup's folder keeps every trace that it ever got, and a restore uploaded them all. Those that the retention had deleted were never deleted again, and could be more than the farm had room for. And under `--replace`, the running farm could delete a trace between its upload and the change of ledgers. The restore then exited with 0, and an open job had no trace.

**Found by.** Its author, while reading the code for other cases. An independent check of the operator's tools found the first too.

**Cause.** A restore went by the folder's files, and took a blob for safe once it was uploaded.

**Fix.** It leaves out the traces that its ledger calls deleted. It saves the others under [a generation that the old ledger cannot delete](a-second-restore-is-in-reach-of-an-old-tombstone.md).

**Test.** `test_a_restore_does_not_bring_back_what_the_retention_had_deleted` and `test_a_restore_puts_back_what_the_farm_deletes_until_it_is_replaced` in `tests/farm/operate/test_backup_faults.py`.
