# A result's only input was called needed though the bug needed only time

**How it showed.** A controller that dies 3 s after its start got a result with a failing link, and "no input can go".

**Found by.** An independent check of the search at 8c64a323.

**Cause.** The empty trace got two tries and no wait, and the claim never looked at it.

**Fix.** It keeps the trace's waits, and is tried and weighed like any other trace that lacks one input.

**Test.** `test_a_bug_that_needs_only_time_keeps_no_input`.
