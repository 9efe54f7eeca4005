# A crash that the probe before a fault set off could never be minimized

**How it showed.** A toy died of the next message from a switch whose state it had dropped, and that message was the probe before a restart. `replay` reproduced it 3 times in 3, but `minimize` said that the whole trace missed.

**Found by.** An independent check of a fix.

**Cause.** The run ended before the fault was recorded, so no replay had a fault to probe before. Only [the closing probe](the-closing-probe-set-off-a-crash-that-no-search-could-find.md) was noted in the trace.

**Fix.** Both probes are now sent by one function. A trace has `follows_probe` whenever its violation came after a probe that none of its inputs would bring about again, and its replays then end with one.

**Test.** `tests/testbed/test_deadlocks.py::test_a_crash_that_the_probe_before_a_fault_sets_off_is_minimized`.
