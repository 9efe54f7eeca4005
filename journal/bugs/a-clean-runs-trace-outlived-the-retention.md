# A clean run's trace outlived the retention

**How it showed.** If a coordinator died while a clean run waited for its check, that run's trace stayed on the stores for ever.

**Found by** the project's own earlier notes.

**Cause.** Only the coordinator's memory named the trace until its campaign had ended.

**Fix.** The ledger notes it as soon as its worker has answered. The retention leaves it alone while its campaign is open, so its check still finds it.

A trace whose coordinator dies before that one write is [junk](junk-is-never-removed.md).

**Test.** `tests/farm/simulation/test_sick_campaigns.py::test_a_clean_runs_trace_comes_under_the_retention_though_its_coordinator_dies`, and `tests/farm/records/test_trace_registry.py::test_a_clean_runs_trace_stays_while_its_campaign_may_still_check_it`.
