# Duplicates that two muted bugs explain failed every night

**How it showed.** After one job had been split off a bug, its duplicates were unsorted. They failed each night, though both bugs were muted.

**Found by.** An independent check of the farm under load at 3cb07e16.

**Cause.** An unsorted entry cannot be muted, and the verdict asked no further.

**Fix.** The verdict leaves such an entry out if muted bugs alone explain each of the night's failures in it.

**Cost, and what is left.** Such duplicates stay listed as unsorted. No fix closes them, so no check replays them.

**Test.** `test_a_duplicate_that_two_bugs_explain_fails_no_night_once_both_are_muted`.
