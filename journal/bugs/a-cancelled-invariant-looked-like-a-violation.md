# An invariant that raised `CancelledError` looked like a violation

**How it showed.** `record` exited with 1 and printed no JSON, where any other error in a user's invariant gives 2.

**Found by.** An independent check of a fix.

**Cause.** That error is no `Exception`, so it ended Python itself, whose status for that is 1.

**Fix.** It is bad input like the others, and so are `GeneratorExit` and a group of such errors. A class that a user derives from `BaseException` itself still passes through, since Winnow's own interruptions are of that kind.

**Test.** `test_a_users_invariant_whose_task_is_cancelled_is_bad_input` in `tests/fabric/checking/test_invariants.py`.
