# Junk that a workers' machine has written is never removed

**How it showed.** The documents admit it. A machine whose key was stolen can fill a tenth of each store's free room a day, and revoking it gives none of that back.

**Found by.** The project's own earlier notes.

**Cause.** A store does not record who wrote a blob, and only traces that the ledger names are ever deleted.

**Fix.** None yet. Backups now work out which blobs a ledger names, so a sweep of all the others was considered. It would delete what is promised to stay: the traces of a ledger that was set aside, those submitted after a backup that has been restored, and a finding that its worker has uploaded but not yet handed in. A safe sweep needs each store to record which machine wrote each blob. Even that is not enough: a replay's slim log names the blob of its controller's files only inside itself, so a sweep would have to read every log, or it would delete a part of a certificate.

Two smaller changes were considered for a clean run's trace, and not built. To put it under the retention as soon as its worker answers could delete it while it still waits for its check. To name it in the campaign's record would cost one more write for each run, and only narrow the gap: the coordinator can die before that write, or between the campaign's end and the noting of the trace.

**Test.** `tests/farm/records/test_trace_registry.py::test_junk_that_a_worker_has_written_goes_with_the_retention`, which is expected to fail. So is the second case of `test_a_clean_runs_trace_comes_under_the_retention_though_its_coordinator_dies`: only the memory of its coordinator names that trace until the campaign has ended.
