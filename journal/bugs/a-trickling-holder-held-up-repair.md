# A blob's only holder held up all repair if it trickled

**How it showed.** While one store gave its only copy of a blob slowly, another fetched nothing else that it came to lack.

**Found by** reading the code.

**Cause.** A pass of repair waits for every fetch that it has begun.

**Fix.** The holders of a fetch that has taken over 10 s count as slow, so the task that fetches past slow listings also fetches past them.

**Test.** `tests/farm/storage/blobs/test_slow_stores.py::test_a_store_that_trickles_the_only_copies_of_some_blobs_holds_up_no_other`.
