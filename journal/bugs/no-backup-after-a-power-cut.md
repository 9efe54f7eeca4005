# No backup could be made after a power cut with one store gone

**How it showed.** The farm took traces again, but `backup` exited with 3 and left no ledger.

**Found by** an independent check of the stores at 8c64a323.

**Cause.** A store that has restarted cannot show that it has lost no copy until all others have answered. The backup demanded a list of all blobs from stores that could.

**Fix.** If no such list comes in 30 s, the backup takes what the stores that answer list, provided that at most two are silent. It still fetches or reports each blob that the ledger names, and says that it may lack others.

**Test.** `tests/farm/operate/test_lost_blobs.py::test_a_backup_is_made_after_a_power_cut_from_which_a_store_does_not_return`.
