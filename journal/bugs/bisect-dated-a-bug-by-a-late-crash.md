# `bisect` dated a bug by a like crash that came much later

**How it showed.** Every commit crashed in a timer, and one added a like crash at an input. The oldest commit was named.

**Found by.** An independent check of `bisect` and the Action.

**Cause.** A hit in a variation with a long ending is the safe side for a fix, but not for a date.

**Fix.** A build with only such hits is unknown to `bisect`, and stays a suspect.

**Test.** `test_bisection_blames_no_build_for_a_like_crash_that_comes_only_long_afterwards`.
