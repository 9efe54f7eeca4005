# `hitless` excused entries that expired by a hard timeout

**How it showed.** A controller whose routes all expire, and which then drops what it is sent, passed.

**Found by.** An independent check of faults and networks at 8c64a323.

**Cause.** Any timeout was taken for one that real traffic would have put off.

**Fix.** Only an idle timeout is.

**Test.** `test_a_hard_timeout_cuts_hosts_off_though_an_idle_one_does_not`.
