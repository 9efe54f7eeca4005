# A fix that split a road off never replayed the bug's duplicates

**Found by** an independent check of nights at 8c64a323. A later night passed a build on which one of them still failed.

**Cause.** The split made them unsorted, and the check listed the failures only afterwards.

**Fix.** The check replays all that the bug had before any split, and then what has come since. It may split off a duplicate that has become unsorted.

**Cost, and what is left.** A duplicate that was unsorted before the check is replayed by none, and stays listed as unsorted.

**Test.** `test_a_fix_that_splits_a_road_off_still_replays_the_duplicates`.
