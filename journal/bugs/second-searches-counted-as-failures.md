# The bugs' failures added up to more than the failing runs

**How it showed.** After a night with 50 failing runs, those in `winnow bugs` added up to 52.

**Found by.** A trial of the pages in a browser at 8c64a323.

**Cause.** Each job counted as a failure, and a result in doubt gets a second job.

**Fix.** A second search is listed, and counts no run. An entry that has nothing else shows 0 failures, and names the second search.

**Test.** `test_a_run_that_is_searched_twice_counts_once`.
