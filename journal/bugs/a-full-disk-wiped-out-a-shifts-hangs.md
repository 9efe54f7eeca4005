# A worker's full disk wiped out the hangs of its shift

**How it showed.** In a test, a run hung, and the worker's disk became full later in the same shift. The shift was made again, and its night never heard of the hang.

**Found by.** Its author, while reading the code for other cases.

**Cause.** Any trouble of the worker's own failed the task, and so dropped the counts of all its runs. Failing traces were safe, since each is handed in at once.

**Fix.** A shift that has an unfinished run reports what it has done so far.

**Test.** `test_a_shift_reports_a_hang_though_its_disk_fills_up_later` in `tests/farm/worker/test_performer.py`.
