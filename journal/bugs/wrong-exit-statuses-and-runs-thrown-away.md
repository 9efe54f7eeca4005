# Trouble with a file gave the wrong exit status, or threw a run away

**How it showed.** With its output on a full disk, a clean run exited with 1, "a violation". `sys.exit` in a user's invariant gave 0 or 1 with nothing judged.
A full disk under `-o` gave a traceback, and the violation was never printed. A long `fuzz` stopped at 5,000,000 records with no verdict and no trace.
A number of 2^64, or a very long name or value, gave a traceback. SIGTERM left a draft and temporary folders behind. An invariant's file could not hold a dataclass.

**Found by.** An independent review of `422eb5c`.

**Cause.** Printing an error could itself fail, and Python then exits with 1. `SystemExit` is no `Exception`. The verdict was told only after the trace was written, and nothing looked at the trace's limits until one was passed.

**Fix.** A note that cannot be printed is dropped, and a status other than 0 stands even if the result cannot be printed. The errors of a disk, and of a name that is too long, give 2 in every command.
A run whose trace cannot be written still comes to its verdict, and tells it. `fuzz` ends once its trace is three quarters full, with a warning.
What is read from a file must fit into a trace, or it is refused at once. SIGTERM acts as Ctrl-C.

**Test.** `tests/cli/local/test_exit_statuses.py`. The test of a full trace lowers the limits, so that it need not write a gigabyte.

**Cost.** A fuzzing run has at most about 3,750,000 records.
