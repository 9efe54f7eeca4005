# A controller that the machine killed for lack of memory was said to have crashed

**How it showed.** A process that the kernel kills when memory runs out ends with signal 9, and any such end was a `crash`, whichever program had used the memory up. A worker even tells the kernel to take the replay first.
So a sound controller could fail a run or a night, and any replay that was killed in that way counted as a hit. An invariant whose command was killed was called broken.
It was shown with a process that kills itself and a stand-in for the kernel's counter, and not on a machine that was really short of memory.

**Found by.** Its author, while reading the code for other cases.

**Cause.** Nothing asked who had sent the signal.

**Fix.** A run notes the kernel's count of such kills, `oom_kill` in `/proc/vmstat`, when it begins. If a process or a command then ends with signal 9, or with a shell's status 137, and the count has risen, the run ends with an error and no verdict.
The kernel does not say who had used the memory, so the run is not excused as a starved one is: a build that runs away with the memory is never called fixed for it.

**What it cannot tell.** This part **is still open.** If only a child of the controller is killed, and the controller then exits with a status of its own, that is still a crash, and the run exits with 1. To drop every exit would lose real crashes on a host where some other container is often short of memory.
But the trace of any crash that follows such a kill now states that doubt, and a replay with one is inconclusive, so nothing is certified on it.

**Test.** `tests/testbed/processes/test_memory.py`. The last of its tests is expected to fail.

**Cost.** A controller that uses up the machine's memory by itself now gets status 2 and no trace, where it got a crash.
