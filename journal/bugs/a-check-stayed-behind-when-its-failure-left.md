# A check stayed with the wrong bug after a split, and was lost when a merge was undone

**How it showed.** One entry held two bugs, and v2 mended the first. A check of v2 failed on the second's trace. After `winnow split`, the first bug passed on v2, and was listed as having come back in v2, for good.
In the other direction, two fixed bugs were merged, a check found them back, and undoing the merge listed both as fixed.

**Found by.** An independent check of a fix.

**Cause.** A check was noted against the bug, and did not say which failure it had reproduced.

**Fix.** A check that finds the bug names the jobs whose traces failed, and counts against whichever bug they belong to. One that names none, as those of earlier versions and the glance at a fixed bug's originals do, stays with the bug in a split, and counts against every part when a merge is undone.

**Test.** `test_a_check_that_only_another_bugs_failure_failed_leaves_with_that_failure` and `test_a_bug_that_came_back_while_it_was_merged_is_still_back_once_that_is_undone`.

**Cost.** `POST /v1/bugs/BUG/checks` has the new parameter `jobs`, and its entry in the log a new key. An earlier coordinator ignores both.
