# A cancelled night's page counted too few runs

**How it showed.** It showed fewer runs than the night had failures, and than `winnow status` gave.

**Found by.** An independent attempt to break the fixes of the pages, at 3cb07e16.

**Cause.** The tile counted only shifts that had ended, and cancelling cuts them short.

**Fix.** It counts the reported runs too, as the job's record does.

**Test.** `test_a_cancelled_nights_page_counts_the_runs_of_its_unfinished_shifts`.
