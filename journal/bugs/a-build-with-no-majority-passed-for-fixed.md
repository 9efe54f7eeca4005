# A build with no majority passed for fixed

**How it showed.** A bug showed while one of three replicas was down. The new build was the same, but its `members` script named other voters, and `winnow fixed` said "Fixed". So it would for a build whose cluster wrongly lost a member.

**Found by.** An independent check of the clients.

**Cause.** `members` ran the new build's script. And without a majority no invariant but `crash` is checked, yet such a replay counted as clean.

**Fix.** `members` is [the recording's](a-laxer-limit-in-a-variable-passes-for-a-fix.md). A replay is inconclusive for `fixed`, `regress`, `bisect` and `replay` unless the bug's invariant was checked after the inputs that led to the recorded violation.

**Test.** `test_a_build_that_loses_its_majority_is_not_clean_and_members_is_the_recorded_script`.

**Cost.** A fix after which the trace's faults leave no majority cannot be called fixed by that trace.
