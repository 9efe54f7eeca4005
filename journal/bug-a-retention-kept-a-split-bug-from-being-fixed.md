# With a retention, a bug that was split off could never be called fixed

**How it showed.** While bug B was merged into A, the retention deleted B's original. Once the merge was undone, a true fix of B was `inconclusive` for good, since that trace was gone.
The same held for a bug that the check of a fix had split off.

**Found by.** An independent check of the operator's tools.

**Cause.** The sweep spared only the original of each bug as the bugs stood at that moment.

**Fix.** It also spares that of each bug which was merged into another, and that of the smallest result of each road.

**Test.** `test_the_retention_spares_the_originals_of_the_bugs_that_a_split_would_make`.

**Cost.** One trace is kept for each road. Any other failure that a user splits off by hand may have lost its original, and `winnow fixed` then needs an `--original`.
