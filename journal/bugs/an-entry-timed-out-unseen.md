# A flow entry that timed out in silence was still held against the controller

**How it showed.** A sound learning switch kept a stale entry for one second, and `grace` was four. It was blamed for a blackhole, and the result was certified. A broken controller whose only entries had timed out passed.

**Found by.** An independent check of the clients.

**Cause.** A settle looked at the invariants again only after a new record, or a change that the controller had made. An entry without `SEND_FLOW_REM` leaves neither when it times out, so the verdict from before stood to the end.

**Fix.** A settle looks again whenever the network's revision changes, whoever has changed it. It also does when a machine comes into service, since a process may become ready without a record too.

**Test.** `test_the_tables_are_judged_as_they_are_once_an_entry_has_timed_out` in `tests/testbed/settling/test_expiries.py`.

**Cost.** A trace that was recorded with such a false violation no longer replays.
