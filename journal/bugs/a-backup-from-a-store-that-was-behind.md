# A backup from a store that was behind lacked acknowledged jobs

**How it showed.** store1 had a slow disk, and had been cut off for 45 s. A backup just after its return exited with 0, and lacked 94 of 147 acknowledged jobs.

**Found by.** An independent check of the operator's tools at 8211b88c.

**Cause.** The backup copied the first store that had lately agreed with the leader on some batch. Such a store may still be working off a backlog.

**Fix.** A copy counts only if it has reached the version with which the leader has just answered. The most advanced store is asked first, and then the others.

**Test.** `tests/farm/operate/test_backup_faults.py::test_a_backup_passes_over_a_store_that_takes_part_and_is_behind`.

**Cost.** None.
