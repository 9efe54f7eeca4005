# The bugs' failures added up to more than the failing runs

**How it showed.** After a night with 50 failing runs, those in `winnow bugs` added up to 52. They also grew when a duplicate was submitted to be minimized after all.

**Found by.** A trial of the pages in a browser at 8c64a323, and an independent check of the pages.

**Cause.** Each job counted as a failure, and a result in doubt gets a second job.

**Fix.** A second search of either kind is listed, and counts no run. An entry that has nothing else shows 0 failures, and names the second search.

**Test.** `test_a_run_that_is_searched_twice_counts_once`, `test_to_minimize_a_duplicate_after_all_adds_no_failure`.
