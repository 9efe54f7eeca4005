# One store whose disk had become read-only held up four sound ones

**How it showed.** At a cold start, four stores waited for a fifth that answered, and whose ledger was sound, until its file system was mounted for writing again. Nothing was lost.

**Found by.** An independent check of a fix.

**Cause.** [An unfit store](one-full-or-damaged-disk-held-up-four-sound-stores.md) is waited for if it cannot read its ledger, and it opened that for writing even to read it.

**Fix.** If that fails, it reads the file and SQLite's journal with no lock and no write.

**Test.** `tests/farm/storage/ledger/test_unfit_stores.py::test_nor_does_one_whose_disk_has_become_read_only`, after a stop and after a kill.
