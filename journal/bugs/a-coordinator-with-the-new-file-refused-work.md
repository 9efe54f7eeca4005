# A coordinator with the new file refused all work

**How it showed.** Two stores were about to be replaced, and a third was down. A coordinator that restarted with its new file served nothing, though five stores did.

**Found by** an independent attempt to break the fixes for replacing stores.

**Cause.** It called the two new machines, which had not been started.

**Fix.** If its file lists a replacement, it starts from the list that the running stores have. A worker cannot ask for that, and still waits until the new machines run.

**Test.** `tests/farm/storage/ledger/test_changes_of_stores.py::test_a_new_file_replaces_no_store_until_a_store_is_started_with_it`.
