# A backup shut out the stores that were about to be replaced

**How it showed.** With one store down, a backup between `configure --replace-store` and the start of the two new machines shut out both healthy stores. The backup failed, and the farm refused every trace.

**Found by** an independent check of the stores at 8c64a323.

**Cause.** Each caller sent its file's list of stores with a request for a report, and the stores adopted it. A blob server that was restarted also read the file anew, and spread a list that its launcher did not have.

**Fix.** Only stores send their lists. A blob server gets its list from its launcher. `backup` and `restore` go by the list that the running stores have.

**Test.** `tests/farm/storage/ledger/test_changes_of_stores.py::test_a_new_file_replaces_no_store_until_a_store_is_started_with_it`.
