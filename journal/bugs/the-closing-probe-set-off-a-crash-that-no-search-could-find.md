# A crash that the closing probe set off could never be minimized

**How it showed.** A toy died of the next message from a switch whose state it had dropped. `record` exited with 1 and `replay` reproduced it 5 times in 5, but `minimize` said that the whole trace missed. The trace showed no message that could have caused it.

**Found by.** An independent check of a fix.

**Cause.** The fatal message was the ECHO_REQUEST that [looks for a deadlock](a-deadlocked-replica-counted-as-finished.md) at the end of a run. A search's replays did not send it, and it is not recorded.

**Fix.** A trace says whether its violation came after that probe, and every replay of such a trace ends with the probe. A warning in the trace says that the crash followed it. The probe is still not among the events.

**Test.** `test_a_crash_that_the_closing_probe_sets_off_is_minimized` in `tests/minimize/test_same_crash.py`.

**Cost.** A trace's summary has the new field `follows_probe`.
