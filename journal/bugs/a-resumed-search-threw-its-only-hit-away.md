# A resumed search threw its only hit away

**How it showed.** After SIGTERM and the same command, a search wrote no uncertified trace, and deleted the log of its hit.

**Found by.** An independent check of the search at 8c64a323.

**Cause.** Which logs it had kept unasked was known only in memory.

**Fix.** A search that resumes finds them in its work folder.

**Test.** `test_a_resumed_search_hands_over_its_only_hit` in `tests/minimize/test_driver.py`.

**Cost.** None.
