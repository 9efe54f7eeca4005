# A signal can make a `connect` fail that would not have blocked

**How it showed.** A process with a timer signal every 0.2 ms, and a handler without `SA_RESTART`, got `EINTR` from a `connect` on a non-blocking socket. Plain Linux never gives that. With a signal every 10 ms, none of 1,500 calls failed.

**Found by.** Its author, while reading the code for other cases.

**Cause.** In a target of several processes, the kernel stops each `connect` for the process's reaper. A signal can end that wait until the reaper has taken the call, which is some microseconds later on an idle machine.

**Fix.** None. The kernel's flag for an uninterruptible wait is already set, and covers only the time after that. A stop for a tracer has no such window, but a process can have only one tracer, and that is the timekeeper. To set `SA_RESTART` for the process would change its other calls.
`WINNOW_DIVERT=0` stops no call.

**Test.** `test_no_signal_makes_a_connect_fail_that_does_not_block` in `tests/testbed/channels/test_plain_tcp.py`.

**Since.** [Private networks](../a-network-for-each-process.md) stop no call, and the test passes.
