# A mute covered another bug with the same diagnosis

**How it showed.** A night passed though a sample of its muted failures had been minimized to quite other inputs.

**Found by.** A reading of the documents at 8c64a323.

**Cause.** A mute covered whatever came under its entry later.

**Fix.** It covers the triggers that the entry had when it was last muted (`triage/mutes.py`). A result with another trigger leaves each night unjudged whose build has that entry, since one bug with two triggers looks the same. An independent attempt to break the first fix showed that the result's own build must not matter, and that a merge must cover only the results that it brings. The verdict also says how many failures are muted with no replay.

Packed failures that no result explains are now searched for as long as the night fuzzes, and not only as a sample.

**Cost, and what is left.** A failure that was never searched stays muted if two results of this build explain it, and no sample disagrees. To leave every such night unjudged was rejected: [a night on Kestrel](../one-entry-for-each-bug.md#the-figures) searches 27 of 377 failures, so no mute of a common bug would ever let a night pass.

No bug had to be muted again in nine short nights on Kestrel, each on a new build, with three workers on four busy cores. Five entries of four planted bugs were muted after their first nights, and got 27 more failures. Two of them got a second trigger, which the mute covered. Another 18 searches had not ended. Long nights and other controllers have not been measured.

**Test.** `test_muting_a_bug_mutes_no_other_that_looks_just_like_it`, whose second case is still expected to fail, `test_only_a_user_can_widen_a_mute` and `test_packed_failures_that_nothing_explains_are_searched_beyond_their_sample`.
