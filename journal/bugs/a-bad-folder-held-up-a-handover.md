# One unreadable folder stopped a handover for ever

**How it showed.** The successor never became whole, and 11 of 80 traces stayed only in the old machines' sound folders.

**Found by** an independent attempt to break the fixes for replacing stores.

**Cause.** The old machine finished each prefix before the next, and an unreadable folder counted as a failure.

**Fix.** A prefix that fails goes to the back of the queue. An unreadable folder is logged, and not waited for.

**Test.** `tests/farm/storage/blobs/test_membership.py::test_an_unreadable_folder_does_not_hold_up_a_handover`.
