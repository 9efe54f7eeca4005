# A split deleted the bug that it was split from

**How it showed.** A fixed bug had four results and three duplicates. After `winnow split` of the four results, its id was unknown, and its fix, title and ticket were gone. `winnow regress` then passed a build that had the bug.

**Found by.** An independent check of the running farm.

**Cause.** A split was refused only if it named every failure of the bug. But duplicates follow the results that explain them, and a road that is split off takes all its results along.

**Fix.** A split is refused unless some failure is sure to stay: a result that is neither named nor of a road that goes, or a failure that an earlier split put there. A second check showed that a road could take another bug's results along, after one of them had been moved by hand. So a road goes only if it leads to the bug that is split, and otherwise only the named failures do.

**Test.** `test_no_split_takes_a_bugs_last_failure_along`, and the test after it.
