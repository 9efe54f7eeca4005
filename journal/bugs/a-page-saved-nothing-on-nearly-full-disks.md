# A bug's page saved no edit while the disks were nearly full

**How it showed.** The API took an edit that the page refused.

**Found by.** An independent attempt to break the fix for revocations on such disks.

**Cause.** The page had a check for room of its own.

**Fix.** It asks only that the ledger can be read, as the API does.

**Cost.** None.

**Test.** `tests/farm/frontend/web/test_edits.py::test_an_edit_is_saved_while_the_disks_are_nearly_full`.
