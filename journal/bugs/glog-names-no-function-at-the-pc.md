# Two segfaults are one crash if glog names no function at the PC

**Found by** an independent attempt to break the comparison of stack overflows, at d13afad4. 6ab5cabb has it too.

**How it showed.** With Debian 12's glog 0.6, a search ended with a segfault in another function than the recorded one, and a true fix was called still there. The check had no control that passed.

**Cause.** That glog prints `PC: @ 0x0 (unknown)`, and Winnow [takes a segfault's function](all-segfaults-were-one-crash.md) from that line alone.

**Fix.** None, for lack of time. What is left to try is the first named frame below the handler's.

**Test.** `test_segfaults_in_two_functions_are_two_crashes_though_glog_names_no_pc` in `tests/trace/test_signal_dumps.py`, which is expected to fail.

**Later.** [A crash is read from its process](../a-crash-is-read-from-its-process.md) has what was done about the rest.
