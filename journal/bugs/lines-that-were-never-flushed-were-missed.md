# Lines that were never flushed were missed

**How it showed.** A toy printed a line that `never` forbids, and the run was clean. The line sat in the buffer that C, Perl, Ruby and Python keep for a pipe, and the kill at the end of the run threw it away.

**The options.** They were weighed by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| End the process gently, so that it flushes | SIGTERM flushes nothing in C, and a `controller-crash` must stay a kill |
| Preload `libstdbuf` | It reaches only dynamic C programs, and AddressSanitizer refuses to start behind a preloaded library |
| A terminal that denies being one, by seccomp | Only glibc goes by the device's number. Perl, Ruby, Python and musl ask |
| A terminal for everything | Some loggers change their whole format on one, so patterns that users have written would stop matching. A machine also has only 4,096 |
| **A terminal for stdout alone, where a lost line could hide a violation** | |

**The rule.** No released target has `never`, so a target with it always gets the terminal. No other target does. Colours are removed before a pattern is tried, and stderr, where most loggers write, stays a pipe.

**What failed.** At first `exception`, which is a default, brought a terminal too, to any process whose lines no pattern reads. We had forgotten that a crash is known by its last lines, and that two streams have no order among each other.
An independent check had a toy print one line to stderr and its complaint to stdout. Its released trace came back in 0 of 5 replays on the unchanged controller, and a new one in 8 of 10. One terminal for both streams would keep the order, but most loggers that change their format write to stderr.

**What is left.** With `never`, a program that logs in another format to a terminal's stdout needs patterns for that format, or `>&2`. Otherwise a forbidden line goes unseen. So does a program that uses both streams, if their order matters. A buffer that the program keeps whatever it writes to, or keeps for a log file, cannot be seen from outside.

**Tests.** `test_a_forbidden_line_that_is_never_flushed_is_a_violation`, and the two after it.
