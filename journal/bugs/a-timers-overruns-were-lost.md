# A timer's overruns were lost while time was skipped

**How it showed.** `timer_getoverrun` says 0, so a controller that counts its ticks by it is blamed. No such failure is certified.

**Found by.** An independent reading of the documents at 8c64a323.

**Cause.** The timekeeper fires such timers itself.

**Fix.** None yet. To begin the run anew in real time at that call failed: the second run is still traced, and lost its overruns too. `--real-time` avoids it.

**Test.** `test_a_controller_that_counts_the_overruns_of_a_timer_is_not_blamed`, which is expected to fail.
