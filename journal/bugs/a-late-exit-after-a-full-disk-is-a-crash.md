# An exit that comes over `grace` after `disk-free` is a crash

**How it showed.** A controller that drains for 3 s after its failed write was blamed.

**Found by.** An independent check of single runs at 8c64a323.

**Cause.** Only exits within `grace` are excused.

**Fix.** A longer excuse for every exit would pass the real crashes of controllers that survive a failed write. So only an exit with no signal and no stack gets `startup`. If other inputs have come since the disk was freed, either may be the cause, and the run has no verdict.

**Test.** `test_a_process_may_drain_for_a_while_before_it_exits_over_a_full_disk`, `test_a_late_exit_that_another_input_may_have_caused_neither_passes_nor_is_blamed`.
