# A crash that needs the probe for a deadlock, and then an input, never comes back

**This bug is open.**

**How it showed.** A controller crashed on a link's failure only if it had had an ECHO_REQUEST. Every replay missed, and `minimize` exited with 4.

**Found by.** An independent check of [a fix](bug-the-probe-before-a-fault-set-off-a-crash-that-no-search-could-find.md).

**Cause.** The recording probed before a group of inputs whose fault never went in. Its replays probe at their end.

**Fix.** None has been tried yet. The probe should be an event of the trace.

**Test.** `test_a_crash_that_needs_an_input_after_that_probe_comes_back`, which is expected to fail.
