# After a restart, the retention deleted nothing until it had read its whole past again

**How it showed.** With 100,000 traces deleted earlier, a trace that was due went only at the seventh sweep, an hour late. After a month at full load that would be four days.

**Found by.** An independent review of `422eb5c`.

**Cause.** The sweep's place was kept only in memory, and a sweep read one page of marks in ten minutes.

**Fix.** The place is saved in the ledger, with the old traces that were still in use. A sweep goes on for as long as its pages are full, so a farm that has no saved place yet catches up at once too.

**Test.** `tests/farm/records/test_trace_registry.py::test_the_first_sweeps_after_a_restart_delete_what_is_due`.
