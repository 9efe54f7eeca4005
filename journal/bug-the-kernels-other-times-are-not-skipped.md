# A controller that goes by one of the kernel's rarer times fails while idle time is skipped (open)

**How it showed.** A sound toy compares the time of a packet with its clock. `winnow record` exits with 1, and with `--real-time` with 0. The start of a process in `/proc`, `adjtimex`, `rdtsc` and TCP's timers are of the same kind.

**Found by.** The project's own earlier notes.

**Cause.** The kernel gives these by the machine's clock, and the controller's is ahead of that.

**Fix.** A process must ask for the times of packets, so the timekeeper stops skipping when one does. If it had skipped any by then, `record` and a replay begin again in real time, and so does `fuzz` if that was during the start.
An independent check of that found that `SIOCGSTAMP` and `SO_TIMESTAMP_NEW` were missed, and that a controller which exited over such a time as it started was not started again. Both are mended.
A run whose trace goes into a pipe cannot, nor can a variation that tests a fix. The others are still open. [The times of files](bug-the-times-of-files-were-not-skipped.md) and [the uptime](bug-the-uptime-was-not-skipped.md) are mended too. For the rest, three ideas were thought through, and none was built.

| Idea | Why not |
|---|---|
| Rewrite what is read from a socket or from `/proc` | A filter cannot tell what a `read` is of, so every read of every socket would stop its process. A stand-in file, as for the uptime, would have to follow all else that a process's `stat` holds |
| Make `rdtsc` trap | The kernel's own fast clock uses it, so every reading of any clock would stop its process |
| Have `record` and `fuzz` replay each failure in real time | That can take hours, and a true race often misses, so a miss would prove nothing |

Three more were mended later. `adjtimex` is stopped, and its time is moved on. The first idea above was wrong about `stat`: a copy that is made when the file is opened need follow nothing, and is needed only for a process that began after a skip.
And a fuzzer's run whose controller asks for the times of packets too late gives no verdict on a violation. Under load two tests of that failed: the news came only with the timekeeper's next answer, and a busy loop could see the crash without asking. Winnow now asks before it decides. `rdtsc` and TCP's timers remain.

Such a failure is never certified, since a certificate's replays are in real time, and the search says that it came back only while idle time was skipped. A farm lists it as unsorted, and files no ticket.
Once the searches of such failures have said so, `night` and `fuzz --keep-going` end as nights that could not be judged, unless some other failure may be a bug. `record`, `fuzz` and `replay` still exit with 1, and so does a night that ends before those searches do.

**Test.** `test_a_controller_that_goes_by_the_time_of_a_packet_is_not_blamed` and the three after it, in `tests/testbed/clock/test_false_alarms.py`. There, `test_a_controller_that_goes_by_the_processors_counter_is_not_blamed` is expected to fail. For a night, `test_failures_that_never_came_in_real_time_are_no_bug_and_no_clean_night` and `test_a_failure_that_never_came_in_real_time_excuses_no_other`.

**Cost.** A target runs in real time if any of its programs asks for the times of packets, as `ping` does, and a run of it may be started twice.
