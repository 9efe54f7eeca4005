# A busy machine stretched a settle, and so hid a bug

**How it showed.** Two cases of `test_a_state_that_makes_a_settle_last_longer_fixes_nothing` once missed on a buggy build. That bug needs a link to come back within 5 s, and the settle before it takes 3.

**Cause.** The clock of idle time gained at most 2 ms of real time for each look at the controller. On a busy core the looks come late, and the rest of the time was lost. We first looked while idle time was skipped, where six busy loops made the settle only 0.1 s longer. But a verdict on a fix runs in real time:

| Busy loops on the core | The settle of 3 s took | The replay |
|---|---|---|
| none, on a busy machine | 3.5 and 3.6 s | hit |
| 1 or 2 | 4.1 to 4.7 s | hit |
| 3 or 6 | 5.2 to 5.9 s | inconclusive, since the machine was overloaded |

Between the last two rows, a settle can pass 5 s in a run that does not count as overloaded. We did not catch such a run.

**Fix.** If the controller was idle at two looks, and its CPU clocks read the same at both, it slept all the while. Up to 0.1 s between them now counts. If it has run, it may have waited for a core, and the old limit holds. That settle now takes 3.01 to 3.03 s beside up to six busy loops, and all ten replays hit.

**What that left.** A controller that runs between every two looks still got longer settles. A busy machine does that to both builds of a check, which is then inconclusive. But a new build can do it alone.
A check of what 8c64a323 had admitted gave a buggy build a thread that works for 0.15 s and rests for 0.02. Its settles took eight times as long, and it was called fixed. With 0.03 s of work, the neighbour with a quarter of the waits still caught it.

That neighbour now measures its silences in plain time, from the controller's first pause. So its inputs come at least as soon as the recorded ones, whatever runs in the background. Other replays keep the clock of idle time, since their next input must not meet unfinished work.
To call a check inconclusive if the new build's settles are longer was rejected: a true fix often adds work.

**Test.** `tests/testbed/settling/test_idle_clock.py`, `test_background_work_that_makes_each_settle_ten_times_as_long_fixes_nothing`.
