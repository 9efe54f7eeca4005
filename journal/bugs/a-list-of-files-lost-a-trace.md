# A failing trace was lost for its list of opened files

**How it showed.** A controller read 50,000 files of a git repository, and crashed. Its trace of 15 events was refused as too large.

**Found by.** An independent review of the design at 8c64a323.

**Cause.** The hashes of those files had no bound, and the summary that holds them has one of 8 MiB.

**Fix.** The table is cut to 4 MiB, the largest folders last. A replay already judges a file that is not in it by the time of its last change, so an edit of one is still noticed.

**Cost.** Beyond some 30,000 files, one that was only touched costs a clean replay its verdict, and one that was deleted goes unnoticed.

**Test.** `test_a_run_that_has_read_very_many_files_keeps_its_trace` in `tests/testbed/test_failing_traces.py`.
