# `bisect` named a commit from before the good one

**How it showed.** The good commit lay on a merged branch, between an earlier and a later coming of the bug.

**Found by.** An independent check of `bisect`.

**Cause.** The search of a merged branch began where the branch did.

**Fix.** It leaves out the good commit's ancestors.

**Test.** `test_a_good_commit_on_a_merged_branch_hides_the_commits_before_it`.
