# A controller that went by `/proc/uptime` failed while idle time was skipped

**How it showed.** A sound toy compared `/proc/uptime` with its clock. `winnow record` exited with 1, and with `--real-time` with 0.

**Found by.** The project's own earlier notes.

**Cause.** The kernel writes that file by the machine's clock, and the controller's is ahead of that.

**Fix.** A process that opens `/proc/uptime` is given a file of the timekeeper's, which follows the controller's clock, even if it is kept open. If the process cannot open that, as when it has changed its user, it gets the kernel's file and no more time is skipped.
What was skipped until then still shows, and so it does if the file is opened by another path. [The kernel's other times](the-kernels-other-times-are-not-skipped.md) are not mended.

**Test.** `test_a_controller_that_goes_by_a_time_in_proc_is_not_blamed` and `test_nor_is_one_that_keeps_the_uptime_open_and_reads_it_again` in `tests/testbed/clock/test_false_alarms.py`.

**Cost.** While idle time may be skipped, each `open` stops its process once, as each `stat` does. A process that works its own age out from the uptime and its start in `/proc` used to seem too young. If it was restarted, it now seems too old.

**By what was opened.** That fix compared the path's text, so `/proc/self/../uptime`, a link or an `openat` got the machine's uptime unnoticed. Now each `open` is also stopped at its end, and the kernel says what the descriptor leads to (`kernel_files.c`).
The thread is then made to swap it for the stand-in. The idle times of `/proc/stat` are moved on in the same way. Files that have no stand-in, such as `/proc/net/tcp` and `/dev/rtc`, and the socket that `ss` asks through, send the run to real time.
To resolve the path in the timekeeper would have saved the second stop, but `/proc/self` and absolute links mean something else there. To mount a file over `/proc/uptime` needs a mount namespace, which not every machine allows. The tests are in `tests/testbed/clock/test_kernel_files.py`.
