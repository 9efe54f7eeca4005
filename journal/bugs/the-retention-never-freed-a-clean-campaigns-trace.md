# The retention never freed a clean campaign's trace

**How it showed.** Every clean run of `winnow campaign` or `winnow night --count` left its whole trace on three stores for ever, and nobody could fetch it.

**Found by.** An independent check of the operator's tools.

**Cause.** A worker saves such a trace so that another machine can check it. The retention deletes only traces that the ledger names, and nothing named this one.

**Fix.** When it lets go of a campaign, the coordinator records the traces that were handed in as clean. It reads each first, and takes only what a fuzzer made, since a worker could point at a result or a build. If it dies just then, the trace stays as [junk](junk-is-never-removed.md) does, and so do those that earlier versions left.

**Test.** `tests/cli/farm/test_stored_builds.py::test_the_trace_of_a_clean_campaign_goes_with_the_retention`, and `test_a_worker_cannot_have_another_file_deleted_by_calling_it_a_clean_run`.

**Cost.** A coordinator reads each such trace once, and writes one entry to the ledger.

The coordinator at first tried only once to note such a trace, so a short loss of the quorum left it for ever. It now keeps trying for a day and a half (`test_a_clean_runs_trace_goes_with_the_retention_though_the_stores_were_out_as_it_ended`). If it dies meanwhile, the trace stays, [as junk does](junk-is-never-removed.md).
