# A crash that needs the probe for a deadlock, and then an input, never came back

**How it showed.** A controller crashed on a link's failure only if it had had an ECHO_REQUEST. Every replay missed, and `minimize` exited with 4.

**Found by.** An independent check of [a fix](the-probe-before-a-fault-set-off-a-crash-that-no-search-could-find.md).

**Cause.** The recording probed before a group of inputs whose fault never went in. Its replays probe at their end.

**Fix.** The trace's summary names the first input that followed such a probe, and every replay probes before the group of that input, or of what is left of it.
An exported scenario gets a pause of replica 0 that is due only after the crash, so that `record` sends the probe too.

**Test.** `tests/testbed/test_deadlocks.py::test_a_crash_that_needs_an_input_after_that_probe_comes_back`.

**Cost.** A trace's summary has the new field `probed_before`. Such a trace's scenario has two more lines than the trace has inputs.
