# A controller that goes by one of the kernel's rarer times failed while idle time was skipped

**How it showed.** A sound toy compares the time of a packet with its clock. `winnow record` exits with 1, and with `--real-time` with 0. The start of a process in `/proc`, `adjtimex`, `rdtsc` and TCP's timers are of the same kind.

**Found by.** The project's own earlier notes.

**Cause.** The kernel gives these by the machine's clock, and the controller's is ahead of that.

**Fix.** A process must ask for the times of packets, so the timekeeper stops skipping when one does. If it had skipped any by then, `record` and a replay begin again in real time, and so does `fuzz` if that was during the start.
An independent check of that found that `SIOCGSTAMP` and `SO_TIMESTAMP_NEW` were missed, and that a controller which exited over such a time as it started was not started again. Both are mended.
A run whose trace goes into a pipe cannot, nor can a variation that tests a fix. [The times of files](the-times-of-files-were-not-skipped.md) and [the uptime](the-uptime-was-not-skipped.md) are mended too. For the rest, three ideas were thought through, and none was built.

| Idea | Why not |
|---|---|
| Rewrite what is read from a socket or from `/proc` | A filter cannot tell what a `read` is of, so every read of every socket would stop its process. A stand-in file, as for the uptime, would have to follow all else that a process's `stat` holds |
| Make `rdtsc` trap | The kernel's own fast clock uses it, so every reading of any clock would stop its process |
| Have `record` and `fuzz` replay each failure in real time | That can take hours, and a true race often misses, so a miss would prove nothing |

Three more were mended later. `adjtimex` is stopped, and its time is moved on. The first idea above was wrong about `stat`: a copy that is made when the file is opened need follow nothing, and is needed only for a process that began after a skip.
And a fuzzer's run whose controller asks for the times of packets too late gives no verdict on a violation. Under load two tests of that failed: the news came only with the timekeeper's next answer, and a busy loop could see the crash without asking. Winnow now asks before it decides.

**The counter** is now trapped after all (`counter.c`). The table's objection was wrong: the stand-in vDSO can ask for the time with a system call that the filter lets pass, for 0.3 µs and no stop. It has two prices.

- The kernel changes a control register whenever it switches between a thread that may read the counter and one that may not. On our virtual machine each side of a round trip between two such processes took 12.7 µs and not 3.8. So the timekeeper gives the counter up too.
- The trap is a forced SIGSEGV, which wipes out the process's handler if the thread has blocked that signal. The timekeeper checks for that, and the run is then made again in real time. So it is if a thread reads the counter more than 10,000 times a second.

**TCP's timers** cannot be moved, so nothing is skipped while one can matter (`network_times.c`). To go over to real time at `SO_KEEPALIVE` or `TCP_USER_TIMEOUT` would have ended skipping for all of Go and gRPC. But a keepalive is always answered on one machine, and a user timeout runs only while a socket holds unsent data.
Listing the timers turned up three that nobody had reported: a corked socket's 200 ms, the SYN that is repeated after a full listener dropped it, and `TIME_WAIT`.

**Test.** `tests/testbed/clock/test_false_alarms.py` and `test_unmoved_clocks.py`.

**Cost.** A target runs in real time if any of its programs asks for the times of packets, as `ping` does, and a run of it may be started twice.
