# A full disk excused an unrelated segfault

**Found by** an independent check of one run's verdict at 8211b88c.

**How it showed.** A controller ignored a failed write of its statistics. After `disk-free` and a settle, a `link-up` made it segfault. It was started again, and the run passed.

**Cause.** Any exit while the disk was full, or within `grace` of `disk-free`, was excused if some write had failed.

**Fix.** A segfault, an illegal instruction or a division by zero is never excused. Another death with a signal or a stack is a crash once the process has had room again, has come to rest and has been given a further input, unless it has logged since then that its disk is full.

**Test.** `test_a_failed_write_excuses_only_a_death_that_may_be_over_it`.

**What is left.** An unrelated abort or exception while the disk is still full, and a plain exit within `grace` after it, look just like a correct answer to the failed write, and are still excused.
