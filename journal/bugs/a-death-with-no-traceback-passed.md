# A thread's death with no traceback passed

**How it showed.** With `sys.tracebacklimit = 0`, `exception` missed it.

**Found by.** An independent reading of the documents at 8c64a323.

**Cause.** Only the runtime's own frame bore out Python's words.

**Fix.** An error on the very next line bears them out too. A traceback that a higher limit has cut still reads like one that the program logged after catching the error.

**Test.** `test_a_thread_that_dies_with_no_traceback_is_an_exception`.
