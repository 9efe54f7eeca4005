# The answer to a repeated request for replays showed an ended job as queued

**How it showed.** A job that was `cancelled` at version 2 was answered as `queued` at version 1.

**Found by.** An independent review of `422eb5c`.

**Cause.** The answer was the record that the request had built. The catalog's own copy could be behind too, at a coordinator that had not read the ledger since.

**Fix.** `Catalog.create` reads the ledger before it gives an existing job, and the request answers with that.

**Test.** `test_a_repeated_request_for_replays_does_not_show_an_ended_job_as_queued`.
