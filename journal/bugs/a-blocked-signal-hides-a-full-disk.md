# With signals blocked, an exit on a full disk is a crash

**How it showed.** A controller that reads its signals from a signalfd was blamed in 8 of 8 runs.

**Found by.** An independent check of single runs at 8c64a323.

**Cause.** The timekeeper learns of a refused write by SIGXFSZ, and a blocked signal never comes.

**Fix.** A blocked signal stays pending, so the timekeeper looks for it when a process exits or aborts. A signalfd may have taken it first, and such an exit gets no verdict. The thread sees EFBIG, and not ENOSPC.

**What failed.** To unblock the signal at each stop of a thread: such a thread waits with no timeout, and so does not stop before it writes. To stop at every `sigprocmask` would slow Go and the JVM down.

**Cost.** One more stop in the life of each process.

**Test.** `test_a_process_that_blocks_all_signals_may_exit_on_a_full_disk`.
