# A merge into a muted bug missed results that came after an earlier merge

**How it showed.** X was merged into B, and then got a second trigger. B was merged into the muted A. The night was unjudged for that trigger.

**Found by.** An independent check of the nights at 9623d6fa.

**Cause.** Only the time of a result's first merge was looked at.

**Fix.** Every merge on its way into the muted bug counts.

**Test.** `test_a_merge_into_a_muted_bug_mutes_what_came_after_an_earlier_merge`.
