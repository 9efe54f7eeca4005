# The check of a fix passes a bug that has moved out of its reach (open)

**How it showed.** `winnow fixed` exits with 0 for a build that still has the bug, if

- it now needs a race that opens after more than a second, a timer that outlasts the longest ending, or a hundred of the inputs of which it needed one;
- it has become much rarer;
- the log line that an invariant rests on is reworded only where it follows the fault;
- a thread deadlocks where the old build crashed, another goes on reading from the switches, and no invariant misses the work.

**Found by.** An independent review of `422eb5c`.

**Cause.** The check makes a finite number of runs, and sees the controller only from outside.

**What was tried.** [Longer endings and closer delays](a-moved-bug-was-called-fixed.md) reach the cases that were first shown, and the verdict says which rates, delays and timers it covers.
[An invariant that judged nothing](a-blinded-check-said-fixed.md) and [a replica that has stopped reading](a-deadlocked-replica-counted-as-finished.md) are noticed.

No check can mend the rest. For any finite set of runs, there is a build that behaves as the true fix does in all of them, and has the bug one step further on. A check that passes the true fix passes that build too.
The last two cases look, in every run, like a true fix that logs a harmless line or has an idle thread. To refuse them is to refuse those fixes.
Nor does it help to refuse a build in which a pattern of `[[state]]` stops matching after the fault. The true fix of a second leader is that nobody announces one.
A neighbour that repeats the result's inputs would reach some counters. It was not built, since three flaps of a link are often one bug and five another, and a true fix would then be "still there".

**Test.** `tests/fixes/test_limits.py` and `test_a_bug_that_has_moved_beyond_what_is_tried_looks_fixed_and_the_verdict_allows_for_it` show that each such build looks just like a true fix, and that the verdict claims no more than was seen.
