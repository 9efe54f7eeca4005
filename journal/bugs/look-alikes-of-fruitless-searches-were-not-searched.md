# After three searches with no result, look-alikes ended unsearched

**How it showed.** A failure that no result explained ended as `not-certified` with no replay, though it might have been another bug, and a dependable one.

**Found by.** A reading of the documents at 8c64a323.

**Cause.** They were treated as duplicates of a known bug, of which a sample is enough.

**Fix.** Each one that has a job waits for a search. Beyond their sample they come after all other samples. Those in packs are still sampled, since a flood has tens of thousands, and they fail their night anyway. So are the look-alikes of a failure that skipped time or a pause has caused, since an open search of one would fail a correct build's night.

**Cost.** After a campaign whose failures never come back, the farm goes on searching until it has tried them all.

**Test.** `test_a_failure_is_searched_though_three_like_it_were_searched_in_vain`.
