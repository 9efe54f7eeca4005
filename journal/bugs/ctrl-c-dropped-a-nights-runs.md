# Ctrl-C dropped the runs of a night on one machine

**How it showed.** After 60 clean runs, `fuzz --keep-going` said "0 of 2 runs judged", and exited with 4.

**Found by.** An independent check of the clients at 8211b88c.

**Cause.** The night was judged at once, before its workers had stopped and its lease had reported.

**Fix.** The workers are stopped first, and the night waits up to 5 s for that report.

**Test.** `tests/cli/local/test_keep_going.py::test_an_interrupted_night_counts_the_runs_that_had_ended`.
