# An error of the shutdown split one crash in two, and a build that still had it was called fixed

**How it showed.** A controller died of one `KeyError`, and now and then logged "ERROR a call was cancelled" as it shut down. `minimize` gave no result for a crash that came every time. A build that only shut down more tidily crashed in 100 of 147 replays, and `winnow fixed` exited with 0. 8c64a323 had both right.

**Found by.** An independent check of the testbed at 9623d6fa.

**Cause.** 1d827d56 asked for every recorded error after a stack. The old build's crashes without that line were then another bug, which excused the new build's. A test then showed the same false "fixed" for a chance remark before a plain complaint.

**Fix.** That rule is gone. And the check of a fix excuses no crash that lacks a stack or a line of its own. It is inconclusive.

The first form of that took all unshared lines for possible remarks. An independent attempt to break it kept a true fix from passing by a second crash with the same farewell, and still got a false "fixed" where the chance error was the log's last line. Both are mended. So is a true fix that was "still there" by a crash with the same caught stack and another error: another build's added lines are now excused only if it lacks no recorded one. A build that rewords its shutdown therefore has another crash, as at 8c64a323.

**Cost.** An error after a caught stack is again [taken for that stack alone](../comparing-crashes.md). A true fix is inconclusive if its runs meet another crash of the old build that has the same status and no words of its own.

**Test.** `tests/fixes/test_last_lines.py` and `test_similar_crashes.py`. `test_an_error_after_a_caught_exception_must_come_back` is now expected to fail.
