# A finding that the farm refused after it had lost its disks was never sent again

**How it showed.** A worker had uploaded a failing trace, and every store's disk was lost before the farm acknowledged it. The coordinator then said that there was no such blob, and the worker renamed its copy to `.refused` for good. The same followed if the trace was offered before the backup had brought its campaign back.

**Found by.** An independent check of the operator's tools, by reading. A test then showed it.

**Cause.** A refusal was taken for a fact about the trace, though it may be one about the farm at that moment.

**Fix.** A quarantine ends after a minute, and after twice as long at each further refusal, or when the worker restarts. The trace is then uploaded and offered anew. If the backup is older than the campaign, the farm goes on refusing it, since one machine's word must not bring it a program to run. The file then stays in the outbox, from where it can be submitted by hand.

**Test.** `tests/farm/worker/test_disk.py::test_a_finding_that_was_refused_for_what_a_farm_had_lost_is_sent_again`.

**Cost.** A trace that is rightly refused is examined about ten more times in its first day, and again after each restart of its worker.
