# An invariant's command that loops for ever can pass for starved

**How it showed.** A command hung in a loop over children that it did not wait for, or looped on a crowded core. The run had no verdict, where it used to report that the command did not end. It never passes.

**Found by.** An independent check of a fix.

**Cause.** Time that a command is awake and does not use is left out of `grace`, so that a starved command is not taken to hang. The CPU time of children that nobody waits for is never counted, and on a crowded core the settle ends first.

**Fix.** None has been tried yet. The rule stays, since it mended a false violation, and no verdict is the lesser harm.

**Test.** `tests/testbed/test_declared.py::test_so_is_one_that_loops_over_children_that_it_does_not_wait_for`, which is expected to fail.
