# A night of an earlier commit is counted as having had no clean runs

**How it showed.** After an upgrade from 422eb5c, `winnow bugs` said 0 clean runs of a night that had had 5. Its totals of runs and its failures were right.

**Found by.** Its author, while reading the code for other cases.

**Cause.** Clean runs are now summed from a field of each shift's record, which older records lack.

**Fix.** None yet. The earlier sum, the night's runs less its failures' jobs, would call a failing run clean if its trace was lost, and nothing in a record tells an old shift from one with no clean run. The count errs towards too few.

**Test.** `tests/farm/records/test_earlier_farms.py::test_a_night_keeps_its_count_of_clean_runs`, which is expected to fail.
