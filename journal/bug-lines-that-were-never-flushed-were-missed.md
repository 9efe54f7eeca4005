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

**The rule.** No released target has `never`, so a target with it always gets the terminal. `exception` is a default, so it brings one only to a process whose lines no pattern reads. A process that is read has always had to flush. Colours are removed before a pattern is tried, and stderr, where most loggers write, stays a pipe.

**What is left.** With `never`, a program that logs in another format to a terminal's stdout needs patterns for that format, or `>&2`. That shows, as states that never come, where a missed line did not. A buffer that the program keeps whatever it writes to, or keeps for a log file, cannot be seen from outside.

**Tests.** `test_a_forbidden_line_that_is_never_flushed_is_a_violation`, and the two after it.
