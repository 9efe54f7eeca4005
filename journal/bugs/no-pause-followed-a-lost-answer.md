# `winnow tickets` did not pause after a write whose answer was lost

**How it showed.** The next write came within 0.2 s.

**Found by.** An independent check of the clients and teams at 8c64a323.

**Cause.** The error was raised before the pause.

**Fix.** The pause comes first.

**Test.** `tests/farm/tickets/test_keeping.py::test_a_write_that_gets_no_answer_is_followed_by_a_pause`.

**Cost.** None.
