# A worker's old disk counted failures twice

**Found by** an independent record of clients' requests at 8c64a323. A night counted 117 packed failures for 112 traces.

**Cause.** A repeat was known only by the hash of its whole pack.

**Fix.** The night's log drops a repeated trace by its id. A packed trace that has a job already is dropped too, and a single trace that lies in a pack gets no job.

**Test.** `test_traces_that_arrive_together_share_a_blob_and_count_once_however_they_are_repeated`. `test_a_trace_that_is_handed_in_both_alone_and_in_a_pack_counts_once` has the two cases that mix a job and a pack. The case that first showed the bug can no longer be set up, since it needs traces that wait for a pack, so a copy of it now pauses the worker while one trace lies in its outbox. That counted 77 failures for 77 traces.

**Cost, and what is left.** Each coordinator holds 8 bytes for each packed trace of an open night.
