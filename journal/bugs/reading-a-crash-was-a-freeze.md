# The time that a crash took to read voided its hit

**How it showed.** Of 19 overlapped replays of a whole trace of Kestrel's `half-handshake` on 400 switches, 5 were inconclusive. Those whose reason was printed said "Winnow was frozen for 0.3 s". One of three in the recorded order was inconclusive too, at `dc5f8e4b`.

**Found by.** `bench.long_replay`, and then a print of the stack at each long gap in the loop.

**Cause.** The master had logged thousands of lines, and to name its crash from them took about 0.25 s, which is just the length of a stall. The heartbeats waited meanwhile, but only after the crash.

**Fix.** That time is no stall if the crash ends the run. It is counted after all if the run carries on past the crash.

**Test.** `tests/replay/test_stalls.py::test_the_time_that_a_crash_takes_to_read_is_no_freeze_unless_the_run_goes_on`.
