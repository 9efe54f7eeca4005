# A late failure took back that a night had failed

**How it showed.** A cancelled night had failed, and had no verdict once its bug was muted.

**Found by.** An independent check of the pages at 3cb07e16.

**Cause.** Its workers handed in their last failures after the end, so it was judged anew, by the mutes of that later time.

**Fix.** A late failure never takes back that a night has failed.

**Test.** `test_a_late_failure_does_not_acquit_a_night_whose_bug_was_muted_since`.
