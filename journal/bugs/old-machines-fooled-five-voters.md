# On five voters, old machines could acknowledge a blob that no store had

**How it showed.** Three replaced machines that came back with an old configuration took a blob, and its sender counted three copies.

**Found by** reading the journal.

**Cause.** A sender asked three of five voters which machines were the stores, and all three could be old ones.

**Fix.** It asks four, as it does of six, and as the ledger now does.

**Cost.** A farm of five makes one more small call for each upload, and saves no blob while two stores are lost. Its ledger waits then too.

**Test.** `tests/farm/storage/blobs/test_membership.py::test_three_old_machines_that_come_back_together_count_as_no_copies` runs on five voters again. The three tests that saved blobs with two of five stores lost now lose two of six. Two tests of tombstones prepare their disks with a client that asks no quorum.
