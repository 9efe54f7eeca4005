# A restore from a store's own file left out its last writes

**How it showed.** `winnow restore` was given the ledger's file from the disk of a store that had been killed. It took an earlier state, and said nothing.

**Found by.** An independent check of the operator's tools, by reading the code.

**Cause.** It copied the file without SQLite's journal, which lies beside it and holds the latest writes.

**Fix.** It copies both. An independent check of that found a new bug: if the two files had been put in a backup's folder, later backups replaced only the first, and a restore applied the stale journal to them. So a backup refuses a folder with such a journal.

**Test.** `tests/farm/operate/test_backup_faults.py::test_a_restore_from_a_killed_stores_own_file_has_its_last_writes`, and `test_a_backup_is_not_put_beside_the_journal_of_another_ledger`.
