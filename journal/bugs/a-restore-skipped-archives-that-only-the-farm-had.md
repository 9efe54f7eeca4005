# A restore skipped the archives that only the farm had

**How it showed.** A restore from a ledger's file alone did not report the missing logs that an archived history named.

**Found by** reading the code.

**Cause.** It read only the archives that it had uploaded itself.

**Fix.** It reads the others from the farm.

**Test.** `tests/farm/operate/test_lost_blobs.py::test_a_restore_names_what_is_missing_from_an_archive_that_only_the_farm_has`.
