# A true fix of an outage at shutdown never passed

**How it showed.** `fixed` exited with 4, since "hitless" had judged nothing.

**Found by.** An independent check of `fixed` and `bisect` at 62aec971.

**Cause.** An invariant counted as checked only at a settle with a majority of replicas, which `hitless` does not need.

**Fix.** It counts as checked whenever outages are being timed.

**Test.** `test_a_run_that_ends_with_the_controller_down_has_still_judged_outages`.
