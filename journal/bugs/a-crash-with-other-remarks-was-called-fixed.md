# A crash that had only changed its remarks was called fixed

**How it showed.** A controller died of "no route" in 60% of its runs. Four times in ten it first logged a harmless caught traceback, as it did in the recording. A build that only lacked that traceback crashed as often, and `winnow fixed` exited with 0 in 2 of 3 checks. So it could if the new build always made another remark than the recorded one.

**Found by.** An independent attempt to break [an earlier fix](an-error-of-the-shutdown-split-a-crash.md). 8c64a323 has the same rule.

**Cause.** The check excused any crash that the old build had too, unless it lacked only lines. The old build had each form of its one crash, so one form excused itself. Only a test of whether it had become commoner stood in the way, and that put the burden of proof on the wrong side. A segfault with a chance error before it had the same fault.

**Fix.** No wording can tell "slow peer, no route" and "cold cache, no route" from two complaints before one farewell, but a count can. If the result still brings a *similar* crash on the new build, each build gets 52 replays that end in a hit or cleanly. The new one must then have fewer hits and similar crashes together, by Fisher's test at the check's confidence. Any crash of the same status, process and `crash_name` is similar, whatever its log says. A crash that only lacks a recorded stack is never excused, as was already so for a line.

| In a model, of 200 checks | Fixed before | Fixed now |
|---|---|---|
| Unfixed: 25% with the recorded remark and 35% with another, then 60% with the other | 115 | 1 |
| Unfixed: 30% and 30%, then 60% | 107 | 0 |
| A true fix of a crash of 50%, beside a similar one of 10% | 162 | 198 |
| Of 30% beside 30% | 199 | 179 |
| Of 25% beside 35% | 199 | 156 |

With 26 replays each, only 113 and 80 of the last two passed.

**What was not chosen.** To excuse no similar crash would refuse every true fix beside a second crash with one farewell. A first form spared a crash from the count if each had a reason that the other never said. That was one more rule for logs, and still passed a crash whose shutdown ends in another traceback.

**Cost.** The true fix of a rare crash is more often inconclusive beside another crash with its status, and such a check takes over a hundred replays more. A `crash_name` avoids both.

**What is left.** A crash that has both changed its remark and become rarer passes, as any rarer bug may. And only the result's crashes are counted. An independent attempt to break the fix moved a crash to other hash seeds as well, and that build passed. To count in every trace would close that. But the bug is often rare with other seeds, and an original is slow and meets other crashes, so it would cost true fixes. There was no time to measure how many. `test_a_crash_that_has_changed_both_its_remark_and_its_seeds_is_not_fixed` is expected to fail.

**Test.** `tests/fixes/test_similar_crashes.py`. It also has the cases of `test_a_crash_of_both_builds_is_another_bug_only_if_it_has_words_of_its_own`, at 99% and 20 times each. That test counted a real controller's runs in threes, so its verdict hung on how many runs a check had made.

**Later.** [A crash is read from its process](../a-crash-is-read-from-its-process.md) has what was done about the rest.
