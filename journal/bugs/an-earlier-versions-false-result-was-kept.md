# An earlier version's result of another crash was kept in place of the true one

**How it showed.** An earlier version had [taken two crashes for one](different-crashes-were-taken-for-one.md), and left a false result. The same `minimize` with this version certified the true one, which was larger, and then kept the false one and exited with 0.
With another `-o`, the true result stated the false doubt that the recorded crash had another stack.

**Found by.** An independent check of a fix.

**Cause.** [A smaller earlier result is kept](a-smaller-result-of-an-earlier-version-was-replaced.md) if its certificate names the same trace, and its replays were never compared with that trace by today's rules.
And the older trace's stack was read from the error that the earlier version had picked, while that of each replay was read from today's.

**Fix.** An earlier result counts only if three of its five logs end in the trace's violation as it is read today. The search reads an older trace's stack from the error that it would pick today.

`winnow verify` has only the result's file, which does not hold the original's log. It long passed the false result. It now refuses a result whose certificate has kept no last words, if its name for the crash lacks the error that its replays show. True ones are among those, so it says to minimize the original again.

**Test.** `test_an_earlier_result_is_not_kept_if_its_crash_is_now_known_to_be_another` in `tests/minimize/test_driver.py`, and `test_an_older_traces_stack_is_read_as_that_of_its_replays_is` in `tests/minimize/test_same_crash.py`.
