# The Action blamed a change for an old bug, once the base had been merged into it

**How it showed.** The job failed with "a bug that came in with commit", and named the commit from which the branch had first set out.

**Found by.** An independent check of a fix.

**Cause.** The suspect was compared with the merge base. A bisection follows first parents, and so begins at the first fork, which is earlier after a merge.

**Fix.** For a change that holds a merge, the Action builds the merge base, and passes the failure only if `winnow fixed` finds it still there.

**Test.** `test_a_change_that_has_merged_its_base_is_judged_by_what_the_base_has_now`.

**Cost.** One more check of a fix, before such a change is blamed.
