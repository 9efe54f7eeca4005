# An added or changed `[[state]]` passed for a fix

This bug is mended in part, and **two cases are still open.**

**How it showed.** A result made a link fail just after the controller had logged "rerouting begins". The new target file read that state from "rerouting done", and `winnow fixed` called the very same controller fixed. So it did if the new file only added a state, for a line that the controller had always logged.

**Found by.** An independent check of the clients.

**Cause.** States also time a replay: an input may wait for one, and each change of one makes a settle last longer. Only the new build was read by the new patterns. It is the mistake of [the other keys of a target file](a-new-target-file-hid-a-bug.md).

**Fix.** If states were added, each replay is also made without them, and without the invariants that rest on them. If a state's patterns have changed, it is also made with the recorded ones. Those may no longer fit a log that was reworded, so that run counts only if it shows the bug, and only if each role was seen in it. A crash is then still there, and any other violation is inconclusive.

**What is left.** The state that the broken invariant itself rests on keeps its new patterns beside the recorded ones, since a log that was reworded in part would seem to break that invariant again. And a file that is added to `logs` is read in every run, since the log may have moved there, and `ready` may need it. Either can make a settle longer. To make each such check inconclusive would refuse every fix that rewords or moves its log.
The log that is saved of a run with the recorded patterns names the new ones, so replay the bug's result on that build, and not that log.

**Test.** `tests/fixes/test_handling.py::test_nor_a_state_that_makes_a_settle_last_longer`, whose last case is expected to fail, and the two tests before it.

**Cost.** Such a check takes two or three times as long, until the failure is recorded again under the new file. No format has changed.
