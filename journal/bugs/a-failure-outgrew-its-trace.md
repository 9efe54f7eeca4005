# A failure that outgrew its trace was made again until it passed

**How it showed.** A replica sent 110 MiB in the burst in which it failed, on a trace that was nearly full. The campaign passed.

**Found by.** An independent check of the limits at 8211b88c.

**Cause.** The recording gave its trace up, and the error took the verdict with it.

**Fix.** Once a trace is 85% full, long messages are cut short, and its warnings say so. Every record keeps its place, so the failure can be searched. If a trace cannot be kept even so, [the run is unconfirmed](a-stopped-run-lost-its-violation.md).

**Test.** `tests/trace/test_abridging.py::test_a_burst_that_outgrows_its_trace_still_leaves_every_record`.
