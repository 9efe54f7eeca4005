# A line of slashes froze every coordinator

**How it showed.** A trace of 2.6 kB had sixty slashes in a line of its log. Each coordinator that read it stopped answering, and did so again after a restart.

**Found by.** An independent check of a fix.

**Cause.** The pattern for a frame of a stack came with [the new way to tell crashes apart](different-crashes-were-taken-for-one.md), and took exponential time on a run of slashes. [The limit on a check's time](two-small-uploads-kept-every-trace-out.md) cannot interrupt a match, and looked at the time only at every hundredth call.

**Fix.** The pattern can match in only one way. The limit looks at the time at every call. A test feeds lines of repeated characters to every pattern that reads a trace. That is evidence, and no proof that none is slow.

**Test.** `tests/trace/test_patterns.py`.
