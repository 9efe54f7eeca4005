# A clock's jump spared the waits that had begun

**Found by** an independent check of one run's verdict at 8211b88c.

**How it showed.** A controller was in `sem_timedwait` when `clock-jump` set its clock back an hour. Under POSIX that wait lasts an hour longer. It kept its length, and the run passed.

**Cause.** The timekeeper turned each time of day into a deadline as the wait began, and a jump moved no deadline.

**Fix.** A jump moves the deadline of each wait, POSIX timer and timerfd of that process that was set to a time of day, in either direction. In real time the timekeeper now serves such waits from the start, so a certificate's replays see the same.

**Test.** `tests/testbed/clock/test_jumps.py`. The machine's own clock cannot be set here, so the expectation rests on POSIX.

**What is left.** A jump does not cancel a timerfd that has `TFD_TIMER_CANCEL_ON_SET`.
