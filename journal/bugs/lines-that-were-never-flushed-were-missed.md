# Lines that were never flushed were missed

**How it showed.** A toy printed a line that `never` forbids, and the run was clean. The line sat in the buffer that C, Perl, Ruby and Python keep for a pipe, and the kill at the end of the run threw it away.

**The first options.** They were weighed by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| End the process gently, so that it flushes | SIGTERM flushes nothing in C, and a `controller-crash` must stay a kill |
| Preload `libstdbuf` | It reaches only dynamic C programs, and AddressSanitizer refuses to start behind a preloaded library |
| A terminal that denies being one, by seccomp | Only glibc goes by the device's number. Perl, Ruby, Python and musl ask |
| A terminal for everything | Some loggers change their whole format on one, so patterns that users have written would stop matching. A machine also has only 4,096 |
| **A terminal for stdout alone, where a lost line could hide a violation** | |

**The first rule.** No released target has `never`, so a target with it always gets the terminal. No other target does. Colours are removed before a pattern is tried, and stderr, where most loggers write, stays a pipe.

**What failed.** At first `exception`, which is a default, brought a terminal too, to any process whose lines no pattern reads. We had forgotten that a crash is known by its last lines, and that two streams have no order among each other.
An independent check had a toy print one line to stderr and its complaint to stdout. Its released trace came back in 0 of 5 replays on the unchanged controller, and a new one in 8 of 10. One terminal for both streams would keep the order, but most loggers that change their format write to stderr.

**What that left.** With `never`, a logger that has other words for a terminal hid its forbidden lines, and the two streams lost their order. Without it, an unflushed exception was missed. Both came from letting the judge choose what the program sees.

**The second design.** Two parties ask whether stdout is a terminal: the runtime, to choose its buffer, and the logger, to choose its words. They need different answers, and only code inside the process can tell them apart.
So both streams are one pipe again, for every target, and a preloaded library of 20 lines (`line_buffers.c`) deals with the runtime. It tells the C library to send each line, and says "yes" to Python, Perl and Ruby only while they set their streams up.
It also reaches `PROGRAM > log` and `PROGRAM | tee`, which no terminal did. Each of the four runtimes was tried with a program that prints and is killed.

| The objection to preloading | What became of it |
|---|---|
| It reaches only C programs | That was wrong: the three interpreters are C programs, and ask through `isatty` |
| AddressSanitizer refuses to start | One option turns that check off. The library and the environment both give it |
| The loader prints `ERROR` where it cannot load the library, as under another root | Winnow drops that one line |
| A released trace's crash may get other last lines | The trace's header says whether its lines were flushed, and a replay does as its recording did |

Variables for each runtime (`PERLIO`, `RUBYOPT`) were rejected, since C has none and `python -I` ignores its own. To read the buffer out of a process's memory works for glibc, but Python keeps its pending lines as a list of objects.

**What was left.** A statically linked C program, which the terminal did reach, and one whose script clears `LD_PRELOAD`. [The timekeeper now sees to both](../unreleased/what-only-the-timekeeper-sees.md). A buffer that the program keeps whatever it writes to cannot be seen from outside.

**Tests.** `tests/testbed/processes/test_line_buffers.py`, and `test_a_forbidden_line_that_is_never_flushed_is_a_violation` with those after it.
