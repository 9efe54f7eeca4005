# A lower limit of another kind excused a run that took too much

**How it showed.** A run passed the memory limit that all machines had. Its machine's disk limit was lower than usual, so the run counted as lost, and the night passed.

**Found by.** An independent check of the farm under network cuts at 3cb07e16.

**Cause.** The worker compared all four limits.

**Fix.** It compares the one that was passed. A night also makes a run again that was excused in this way, or by a failed control.

**Test.** `test_a_lower_limit_of_another_kind_excuses_no_run`, `test_a_run_that_a_failed_control_has_excused_is_made_again`.
