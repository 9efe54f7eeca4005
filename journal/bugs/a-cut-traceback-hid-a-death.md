# A cut traceback hid a thread's death

**How it showed.** With `sys.tracebacklimit = 1`, or with 0 and an exception such as `StopIteration`, `exception` passed.

**Found by.** An independent reading of the documents at 8c64a323.

**Cause.** The limit cuts off the runtime's own frame, which is what tells a death from an error that was caught and logged.

**Fix.** Python's words for a death take the verdict, unless the source of the traceback's first frame catches its error.

**What failed.** A first fix searched the target's files for those words. An independent attempt to break that fix fooled it with a comment, and with code in a bundle.

**Test.** `test_a_death_whose_traceback_is_cut_does_not_pass`, `test_a_controller_that_prints_pythons_words_for_a_death_itself_passes`.
