# A campaign passed though the farm had its failing trace

**How it showed.** A worker that had been cut off handed its trace to one coordinator, just as another ended the campaign on a clean second run.

**Found by.** An independent check of the farm under network cuts at 3cb07e16.

**Cause.** The first changed the campaign's record only if that had ended, and the second went by an older view of the jobs. Their writes went to different logs, so neither saw a conflict.

**Fix.** Whoever takes a campaign's failure always notes it in the campaign's record, and the owner's last write honours that.

**Test.** `test_a_campaign_fails_if_a_failure_is_handed_in_just_as_it_ends`.
