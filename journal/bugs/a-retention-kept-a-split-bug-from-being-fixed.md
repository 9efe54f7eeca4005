# With a retention, a bug that was split off could never be called fixed

**How it showed.** While bug B was merged into A, the retention deleted B's original. Once the merge was undone, a true fix of B was `inconclusive` for good, since that trace was gone.
The same held for a bug that the check of a fix had split off.

**Found by.** An independent check of the operator's tools.

**Cause.** The sweep spared only the original of each bug as the bugs stood at that moment.

**Fix.** It also spares that of each bug which was merged into another, and that of the smallest result of each road.

That missed a failure with the same road as the bug's best, whose result still fails after a half fix. The check sets that apart too, and every later night then exited with 3. Any failure may turn out to be such a one, so its original cannot be spared. The new bug is now checked by its result, which is what had stood in for the original in the old bug, and `winnow fixed` says so.

**Test.** `test_the_retention_spares_the_originals_of_the_bugs_that_a_split_would_make`, and `test_a_bug_that_a_fix_has_set_apart_by_its_result_alone_is_checked_by_that`.

**Cost.** One trace is kept for each road. A build that passes such a bug's result, and would have failed only its deleted original, is called fixed. Any other failure that a user splits off by hand may have lost its original, and `winnow fixed` then needs an `--original`.
