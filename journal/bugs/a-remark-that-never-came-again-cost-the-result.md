# A remark that never came again cost a sure crash its result

**How it showed.** A recording ended with "heard from a peer" and "no route". Every replay died of "no route" alone, and `winnow minimize` gave no result. 8c64a323 had certified it.

**Found by.** An independent attempt to break [an earlier fix](a-complaint-was-known-by-its-sound.md).

**Cause.** A line was excused only by a run that said it and lived. No run said this one.

**Fix.** A recorded line is also excused once 8 replays of the whole trace, of 9 at most, have crashed after the same inputs and alike but for that line. That is never so for the plain line that ends a log, nor on another build, where the complaint's bug may have been fixed. It ends as soon as a crash on that worker has the line. The verdict names the line.

**Measured.** A toy whose remark came in no replay, or in 1% of them, was certified with one input in 8 of 8 searches, in 29 to 31 replays. Another's complaint came before its farewell in 10% or 30% of replays. None of those 8 searches certified the farewell alone, though chance can do so.

**Cost.** Each worker replays the whole trace 8 times for such a crash, and on a farm those must fit in one replay's time limit. A complaint that never comes again is taken for a remark, if the same inputs always bring another crash that logs nothing of its own. So it was at 8c64a323, and [the runs are the same](../comparing-crashes.md).

**What is left.** An independent attempt to break the fix found two cases that 8c64a323 had right. A remark that one shutdown in ten makes still costs the result. Its runs are those of a rare bug's complaint, so to excuse it would certify the commoner bug in that one's place. And on another build the remark must still come back, so the check of a fix is inconclusive where the bug is still there. Replays of the recorded build could settle that, for which there was no time.

Three cures for the first case were then tried on the corpus, with these two cases added. Each buys the result with false hits, so none was kept.

- A trigger logs "link fault", and then one bug says "no route" before the farewell, and another nothing.
- The same, with the first line marked ERROR and the complaint marked WARNING.

| Cure | Remarks that it mends | New false hits |
|---|---|---|
| A line stays absent though a crash has said it again | all | both, and two of the corpus |
| What follows a line of both crashes is the shutdown's chatter | those after the complaint | both |
| So is only a warning that follows an error of both | those that are marked so | the second |

`winnow verify` can make no runs, so only the last two could help it with a result of 8c64a323. It goes on refusing one whose replays mostly lack a recorded line.

**Test.** `test_a_crash_comes_back_without_a_remark_that_is_never_made_again` and the three after it, and `tests/replay/test_crash_corpus.py`. `test_verify_takes_a_result_of_8c64a323_whose_replays_make_a_remark_only_at_times` is expected to fail.

**Later.** [A crash is read from its process](../a-crash-is-read-from-its-process.md) has what was done about the rest.
