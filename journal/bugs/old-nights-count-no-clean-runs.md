# A night of an earlier commit was counted as having had no clean runs

**How it showed.** After an upgrade from 422eb5c, `winnow bugs` said 0 clean runs of a night that had had 5. Its totals of runs and its failures were right.

**Found by.** Its author, while reading the code for other cases.

**Cause.** Clean runs are now summed from a field of each shift's record. Older records lack it, and it was read as 0.

**Fix.** A missing count is no longer taken for 0. Those shifts handed in each failure before they reported their runs, so the night's runs that nothing else accounts for were clean. If only a part of such a night is asked about, each shift without a failure counts as one run, as it did at 422eb5c.

**Test.** `tests/farm/records/test_earlier_farms.py::test_a_night_keeps_its_count_of_clean_runs`
