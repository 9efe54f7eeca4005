# A fuzz run that skipped time had misled passed

**How it showed.** A bug that needs an idle connection by `TCP_INFO` stayed away. Winnow noticed the false clock, and exited with 0.

**Found by.** An independent check of single runs at 8c64a323.

**Cause.** The clock was asked about only after a violation.

**Fix.** Such a run has no verdict either way.

**Test.** `test_a_fuzz_run_that_skipped_time_has_misled_does_not_pass` in `tests/testbed/test_fair_verdicts.py`.
