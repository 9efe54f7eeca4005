# A night's log could outgrow one write

**Found by** a reading of the code. About 100 full packs that waited together, as after an outage, made an append of over 2 MiB, which raised `ValueError`.

**Cause.** All waiting entries shared one append. So did all that were in no volume, whenever the log was written anew.

**Fix.** Entries are appended as far as they fit. A log that is too long to be written anew is archived first.

**Test.** `test_a_nights_log_takes_more_entries_at_once_than_fit_in_one_write`.
