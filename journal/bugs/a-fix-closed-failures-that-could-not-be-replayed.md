# A fix closed failures that it could not replay, or that came later

**How it showed.** A duplicate whose trace the retention had deleted, or a failure that was recorded with other replicas, was closed with its bug. The check named it, and said "fixed". So was a failure of an old build that joined the bug after its check: nothing ever replayed it.

**Found by.** A reading of [the earlier fix](a-fix-closed-failures-that-were-not-replayed.md).

**Cause.** The check took "cannot be replayed" for a remark, and a night skipped the other failures of every fixed bug.

**Fix.** Such failures, packed ones too, become an open bug of their own, and that check is inconclusive. The next one closes the rest. To keep them in the bug would have kept it open for good, with no way out for packed ones. To spare their traces would have ended the retention for floods, which is where it is needed.

A night replays, once, whatever has joined a fixed bug since its last clean check.

An independent attempt to break this found three flaws, which are fixed too. The new bug lost the old one's mute. Of two checks at once, the second could not split a failure off, and said `still there`. And a duplicate that had been unsorted until a late result was taken for replayed.

**Cost.** After the retention, a true fix takes two checks, and nights are unjudged until somebody mutes the entry that is left. A failure whose original is gone is still judged by its result, if it has one.

**Test.** `test_a_fix_closes_no_failure_whose_trace_was_deleted`, `test_packed_failures_that_the_retention_has_deleted_are_left_open`, `test_a_failure_that_joins_a_fixed_bug_is_replayed_in_the_next_night`. `test_a_failure_of_a_build_with_other_replicas_does_not_keep_a_bug_open` now expects the first check to be inconclusive.
