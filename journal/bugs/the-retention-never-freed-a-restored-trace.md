# The retention never freed a trace that a restore had brought back

**How it showed.** A retention deleted a trace, and `winnow restore --replace` brought it back. When the retention deleted it again, all its copies stayed.

**Found by.** An independent check of a fix.

**Cause.** The restore met the tombstones of generation 0, and saved the trace as generation 1. The restored ledger said 0, and the retention deleted only that.

**Fix.** The retention asks the stores for the latest generation, and records that one in the ledger before it deletes. So a new submission still gets a generation that no deletion on its way can touch. This also frees a copy that a store has renamed because it was newer than a tombstone.

**Test.** `tests/farm/operate/test_backup_faults.py::test_the_retention_frees_a_trace_that_a_restore_saved_past_its_tombstone`

**Cost.** Each deletion lists one of each store's 256 folders. If the stores can give no full list then, the deletion goes on, and such a copy stays.
