# A smaller result that an earlier version had written was replaced by a larger one

**How it showed.** By reading, and then in a test. `winnow minimize` keeps a smaller result of the same trace that it finds at `-o`. It did not know one of a crash that is now [read otherwise](different-crashes-were-taken-for-one.md), as one in Go or Java is.

**Found by.** Its author, while reading the code for other cases.

**Cause.** It compared the two violations whole. The trace's has the last words that today's rules find, and the old certificate's has none.

**Fix.** They are compared without their last words, as a farm's audit does. The run's id already says that the trace is the same.

**Test.** `test_a_smaller_result_is_kept_though_its_crash_is_now_read_otherwise` in `tests/minimize/test_driver.py`.
