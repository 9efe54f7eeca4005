# `bisect` blamed a merge of several branches

**How it showed.** The bug came with a commit that `git merge a b` brought in. `bisect` named the merge.

**Found by.** An independent check of the verdicts on builds at 3cb07e16.

**Cause.** It went into a merged branch only if the merge had exactly two parents.

**Fix.** It checks the tip of each branch, and goes into one that has the bug.

**Test.** `test_the_commit_is_found_in_any_branch_of_a_merge_of_several`.
