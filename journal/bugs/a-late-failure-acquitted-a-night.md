# A cancelled night's verdict and count of runs were wrong

**How it showed.** A cancelled night had failed, and had no verdict once its bug was muted. Its page also had fewer runs than failures.

**Found by.** An independent check of the pages at 3cb07e16.

**Cause.** Its workers handed in their last failures after the end, so it was judged anew, by the mutes of that later time. The page counted only the runs of shifts that had ended.

**Fix.** A late failure never takes back that a night has failed. The page counts every judged run.

**Test.** `test_a_late_failure_does_not_acquit_a_night_whose_bug_was_muted_since`, `test_the_morning_page_counts_each_failing_run_of_a_night_once`.
