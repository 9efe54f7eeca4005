# One flipped bit in a ledger's header was never repaired

**How it showed.** After a flip in byte 18, the store failed over and over with "attempt to write a readonly database".

**Found by.** An independent check of the stores at 8c64a323.

**Cause.** SQLite reads such a file and passes its integrity check, but never writes it.

**Fix.** Opening a copy checks that byte, and treats the file as damaged.

**Test.** `tests/farm/storage/ledger/test_copy.py::test_a_header_that_forbids_writes_counts_as_damage`. The case that showed it passes, with `--no-tls` added to its `configure`.
