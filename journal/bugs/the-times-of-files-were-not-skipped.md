# A controller that went by the times of files failed while idle time was skipped

**How it showed.** A sound toy writes a file, and checks that it is fresh by its own clock. `winnow record` exited with 1, and with `--real-time` with 0.

**Found by.** The project's own earlier notes.

**Cause.** The kernel stamps a file by the machine's clock, and the controller's is ahead of that.

**Fix.** The timekeeper adds to each time that `stat` and its kin return the lead that the clock had when the file was stamped (`clock/native/file_times.c`). To know which lead that was, it stamps a file of its own
before each skip. A time that the run gave to a file itself, with `utimensat` or the like, is read back as it was given.

Before Linux 6.13 all stamps within one tick of the kernel are equal. A file may then seem younger than it is, by what was skipped in the rest of that tick. It never seems older, and its time never changes from one look to the next.
That was reasoned out, and not run: the tests ran on a newer kernel. [Other times of the kernel's](the-kernels-other-times-are-not-skipped.md) still stay behind.

**Test.** `test_a_controller_that_goes_by_the_time_of_a_file_is_not_blamed` in `tests/testbed/clock/test_false_alarms.py`, and the two tests of files in `test_timekeeper.py` beside it.

**Cost.** While time is skipped, each `stat` stops its process once or twice. On a busy machine a short run took 1.14 s of CPU in place of 1.11 for Kestrel (four runs each), and 2.7 s in place of 2.6 for Faucet (two each). A run in real time pays nothing.
