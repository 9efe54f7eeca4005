# Later results pushed a bug's return out of the check

**How it showed.** A bug came back after its fix in another place, so that only the result of that return showed it. Once eight later builds had results of the same shape, or eight other shapes had come,
`regress`, `fixed` and a night no longer replayed that result, and passed a build that made the same mistake again.

**Found by.** Its author, while reading the code for other cases.

**Cause.** The check took the latest eight results of each sort, and did not know which of them had undone a fix.

**Fix.** A bug lists the first result that undid each of its fixes, under `returns`. The check always replays those.

**Test.** `test_the_result_of_a_return_is_replayed_however_many_results_have_come_since`.

**Cost.** Seven more pairs of replays for each old return.
