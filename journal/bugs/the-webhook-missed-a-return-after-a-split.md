# The webhook was not told that a bug came back, if an earlier return had been split off

**How it showed.** A look-alike reopened a fixed bug, and the user split it off. When the bug really came back, nothing was posted.

**Found by.** An independent review of `422eb5c`.

**Cause.** The key of a return held only the time of the fix, so the second return counted as told.

**Fix.** The key holds the time of the last split of that bug since the fix, if there is one. Keys from before this change stay as they were.

**Test.** `tests/farm/triage/test_service.py::test_a_return_is_told_though_an_earlier_false_one_was_split_off`

**Cost.** A bug that is still back after a split is announced once more.
