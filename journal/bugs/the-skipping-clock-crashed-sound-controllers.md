# The clock that skips idle time made sound controllers fail

**How it showed.** An independent check wrote six sound controllers that were clean in real time, and crashed when idle time was skipped.

**Found by.** An independent review of `422eb5c`.

**Cause** and **Fix.**

| The controller | What the timekeeper did | What it does now |
|---|---|---|
| calls `select(getdtablesize(), ...)` | at a timeout it emptied that many bits of each set, and so overwrote the stack | it stops where the kernel does, at the size of the process's table of descriptors |
| copies its connection to an outside service, or leaves it to a forked worker | it took the socket for closed, and skipped while an answer was due | an epoll, which holds no socket open, tells it whether the socket lives on. It then looks for it in every process of the run |
| calls an outside daemon on a Unix socket | it took any listener whose maker had exited for one of the run's | it remembers which processes were the run's |
| has a seccomp filter of its own | it turned each sleep into a `pause`, which the filter forbade | once it has seen a filter installed, a sleep stays a sleep, with a distant time |
| blocks a periodic timer's signal | it queued one for each period | it sends none while the timer's last is pending |

**Test.** `tests/testbed/clock/test_false_alarms.py`.

**Cost.** A controller whose outside connection was overlooked now runs in real time, as the guide always said that it would.
