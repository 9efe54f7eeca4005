# A late failure of a muted bug failed its night

**Found by** an independent check of nights at 8c64a323. A worker brought it after the end.

**Cause.** The verdict was given anew when the failure came, and not when it had been sorted.

**Fix.** It is given at both times. In between, a failure that may be of a muted bug leaves the night unjudged.

**Test.** `test_a_late_failure_of_a_muted_bug_never_fails_its_night`.
