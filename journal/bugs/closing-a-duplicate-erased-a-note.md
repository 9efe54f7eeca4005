# `winnow tickets` erased a note while it closed duplicates

**How it showed.** A note that was added to the second duplicate, while the first was being closed, was gone 2 s later.

**Found by.** An independent check of the clients and teams at 8c64a323.

**Cause.** All of a bug's issues were read first, and each was later written from that copy.

**Fix.** An issue is read again just before it is closed or reopened. An edit between that read and the write can still be lost, since the write is not conditional.

**Test.** `tests/farm/tickets/test_keeping.py::test_a_note_that_is_written_while_another_duplicate_is_closed_stays`.

**Cost.** One more read for each closing or reopening.
