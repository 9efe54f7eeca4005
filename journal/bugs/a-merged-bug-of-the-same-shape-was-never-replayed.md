# A merge took a bug of the same shape and build out of the check

**How it showed.** Two crashes of one build were listed as two bugs, both with the shape "link A down". Both were fixed, and a later build had one again. `regress` exited with 1, and after `winnow merge` with 0.

**Found by.** An independent check of a fix.

**Cause.** Besides its best result, the check picked a bug's results by their shapes and builds. The merged bug's result differed in neither.

**Fix.** A bug lists the best job of each bug that was merged into it, under `merged_jobs`. The check always replays their results, and `regress` and a night glance at their originals too.

**Test.** `test_a_bug_that_was_merged_into_one_of_the_same_shape_and_build_is_still_replayed`.

**Cost.** Seven more pairs of replays for each merged bug.
