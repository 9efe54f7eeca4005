# A night's verdict left out some failures that were muted with no result

**How it showed.** A new bug needed 60 link faults, and logged the same line as a muted one. Its search was given up as too costly, and it ended as a duplicate. The night passed, and did not say that a failure was muted by its looks alone.

**Found by.** An independent attempt to break the fixes of mutes, as a lead. It then showed on a real farm.

**Cause.** The verdict took that number from the bug's count of failures that were never replayed. That left out a search which was given up, and the unsorted duplicates of two muted bugs. It also counted those of earlier nights.

**Fix.** One set holds the night's failures that have no result and are taken only for muted bugs. It both excuses them and gives the number.

**What is left.** Such a night still passes, which is the [known issue of look-alikes](a-mute-covered-another-bug.md). Two cures were weighed, and neither was built. If a muted bug's samples were never given up, they would more often be open at the night's end, and leave it unjudged. If each one that is given up left the night unjudged, so would any awkward trace of the muted bug itself.

**Test.** `test_a_nights_verdict_counts_each_failure_that_is_muted_with_no_result`.
