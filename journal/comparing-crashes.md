# Comparing crashes, by one corpus

**The problem.** Three rounds of rules for a crash's last lines each cured the case at hand, and broke one that an earlier round had cured. Nobody could see all the cases at once.

**The corpus.** `bench/crash_corpus.py` has 34 kinds of log from the tests and this journal. Each says what the recording logs, what replays of the whole trace log, which lines the controller survives, and what a shorter replay logs. Formats, stacks of other languages and random words are left to their own tests.

| | False hits | False misses |
|---|---|---|
| 8c64a323 | 13 | 0 |
| 9623d6fa | 3 | 8 |
| By experiment alone | 8 | 5 |
| **Now** | 6 | 1 |

The six are among the 13 of 8c64a323. Three of them were right at 9623d6fa. The false miss, a remark that only some crashes make, was right at 8c64a323.

**The simpler design lost.** It reads nothing into a log: a line belongs to the crash if each of 8 replays of the whole trace says it, and no run survives it. That cures the complaint after a caught stack, the input during the shutdown, and the complaint that is marked INFO. But it trusts the whole trace to have one crash, so it accepts any other complaint that those replays make. It also asks for each steady line of a shutdown. And every worker would replay the whole trace 8 times for every crash. It is kept as `by_experiment_alone`, and was never run on a real controller.

**No design can have all 34 right,** since five of the six have a twin with the same runs. Only the meaning of the words differs.

| Still a false hit | Its twin, which must be a hit |
|---|---|
| A complaint after a caught stack, or an error there | Steady chatter after a fatal stack, or an error of the shutdown |
| A complaint that never comes again, beside a sure crash of the same inputs that logs only the farewell. It may be marked as an error | A chance remark that never comes again, before the complaint |
| Two complaints that are marked INFO | The last inputs' own INFO lines, before the complaint |

The sixth, an input during the shutdown, is twin to an earlier input's line unless further runs show that the controller survives that line. Nearly every log has such lines, so nearly every crash would hang on those runs. That [lost sure crashes](bugs/a-complaint-was-known-by-its-sound.md) when it was tried.

In each pair we chose the right column. It takes one bug and an ordinary log, and the left takes two bugs with one exit status and one stack or farewell. A `crash_name` tells most of those apart.

**What changed.** One rule [went](bugs/an-error-of-the-shutdown-split-a-crash.md). Replays of the whole trace [excuse a line](bugs/a-remark-that-never-came-again-cost-the-result.md) only where a replay would otherwise miss.
