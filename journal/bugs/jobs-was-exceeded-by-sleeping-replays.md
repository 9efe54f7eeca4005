# `--jobs 1` ran several replays at a time

**How it showed.** A controller that locks a file outside its run met another replay, and missed a sure bug.

**Found by.** An independent check of the search at 8c64a323.

**Cause.** A replay that only slept gave its slot to the next.

**Fix.** That happens only if `--jobs` is not given.

**Cost.** With `--jobs 1`, the five replays of a certificate run one after the other.

**Test.** `test_no_more_replays_run_at_once_than_jobs_allows`.
