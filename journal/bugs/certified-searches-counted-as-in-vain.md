# Certified searches counted as searches in vain

**Found by** an independent check of nights at 8c64a323. After three, later failures of a muted bug ended `not-certified` with no search, and failed the night.

**Cause.** A search was fruitless unless its result could explain other failures.

**Fix.** One that is done or cancelled is not fruitless.

**Cost, and what is left.** Every failure of such a bug is searched, so a flood of them can outlast its night.

**Test.** `test_results_that_needed_only_faults_that_were_over_are_no_searches_in_vain`.
