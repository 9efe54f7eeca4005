# The pages miscounted a night's failures

**Found by** a trial of the pages in a browser at 8c64a323. A night with 50 failing runs was listed with 2, and the tile later showed 52.

**Cause.** The night counted only failures whose searches had ended, and the tile counted jobs. The headline of a verdict did not say when it was true.

**Fix.** Both count traces. The pages say that a headline is as of its verdict.

**Test.** `test_a_cancelled_night_keeps_its_verdict_and_counts_its_failures`, `test_a_run_that_is_searched_twice_counts_once`.
