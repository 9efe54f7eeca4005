# An exit that comes over `grace` after `disk-free` is a crash

**How it showed.** A controller that drains for 3 s after its failed write was blamed.

**Found by.** An independent check of single runs at 8c64a323.

**Cause.** Only exits within `grace` are excused.

**Fix.** None yet. A longer excuse would pass the real crashes of controllers that survive a failed write, and fuzzing fills disks often.

**Test.** `test_a_process_may_drain_for_a_while_before_it_exits_over_a_full_disk`, which is expected to fail.
