# The retention could delete a new bug's original just as its job ended

**How it showed.** Only in a test. A job that had been open for longer than the retention ended while a sweep was under way, and its trace was deleted, although the check of the bug's fix replays that.

**Found by.** An independent check of the operator's tools, by reading.

**Cause.** A coordinator knows that a job has ended as soon as it has written that, but sorts it into a bug only once it has read the record back. In between, neither the job nor the bug kept the trace.

**Fix.** A job keeps its trace until its latest record has been read back.

**Test.** `test_an_old_trace_stays_until_its_jobs_end_has_been_sorted_into_a_bug`.
