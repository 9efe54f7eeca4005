# A search ended in the middle of a batch that had missed

**How it showed.** 14 of 449 searches of planted bugs left such a batch without a verdict. After `7875c27a`, 1 of 450 on fresh seeds still did.

**Found by.** An independent check of searches of planted bugs.

**Cause.** The search asked for the rest of the batch, but ended as soon as another trace was reported.

**Fix.** On a farm it waits for that batch, unless its time or its replays have run out. None of 450 further searches then left one.

**Cost.** Such a search ends up to four replays later.

**Test.** `tests/minimize/test_search_endings.py::test_a_search_does_not_end_before_a_batch_with_a_miss_has_its_verdict`.
