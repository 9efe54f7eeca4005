# A new build was judged without the timekeeper's help

**How it showed.** `fixed` passed an unchanged static program in real time, and never passed a true fix that renames a folder of its bundle.

**Found by.** An independent attempt to break the fixes of unflushed lines and of renames.

**Cause.** Only the recorded target said that its replays must be traced.

**Fix.** That holds for every build on which the trace is replayed.

**Test.** `test_another_build_gets_the_help_that_the_recorded_one_needed`.
