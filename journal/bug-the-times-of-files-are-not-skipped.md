# A controller that goes by the times of files fails while idle time is skipped (open)

**How it showed.** A sound toy writes a file, and checks that it is fresh by its own clock. `winnow record` exits with 1, and with `--real-time` with 0. The times in `/proc`, `rdtsc` and TCP's timers are of the same kind.

**Cause.** The kernel stamps a file by the machine's clock, and the controller's is ahead of that.

**Fix.** None yet. Three were thought through, and none was built.

| Idea | Why not |
|---|---|
| Add the lead to what `stat` returns | A stamp is only as fine as the kernel's tick, and seconds may be skipped within one tick. The file's age would be wrong by as much, or would change from one look to the next |
| Stop skipping once a process looks at a file that the run has written | Nearly every controller does, so nothing would ever be skipped |
| Have `record` and `fuzz` replay each failure in real time | That can take hours, and a true race often misses, so a miss would prove nothing |

Such a failure is never certified, since a certificate's replays are in real time, and the search says that it came back only while idle time was skipped. A farm lists it as unsorted, and files no ticket. But `record`, `fuzz`, `replay` and `night` still exit with 1 for it.

**Test.** `test_a_controller_that_goes_by_the_time_of_a_file_is_not_blamed` in `tests/testbed/clock/test_false_alarms.py`, which is expected to fail.
