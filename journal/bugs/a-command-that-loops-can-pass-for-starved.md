# An invariant's command that loops for ever can pass for starved

**How it showed.** A command hung in a loop over children that it did not wait for, or looped on a crowded core. The run had no verdict, where it used to report that the command did not end. It never passes.

**Found by.** An independent check of a fix.

**Cause.** Time that a command is awake and does not use is left out of `grace`, so that a starved command is not taken to hang. The CPU time of children that nobody waits for is never counted, and on a crowded core the settle ends first.

**Fix.** Once a command has run for an eighth of `grace`, Winnow reads the CPU clock of each of its processes at every iteration, and remembers those that have gone. That can only be less than what they used, so no starved command is blamed for it.
And the time in which a command waits for a core no longer brings the end of the settle nearer, up to three times the settle's length. So a loop is reported if it gets about a thirtieth of a core. With less than that it is truly starved, and the run rightly has no verdict.

**Test.** `test_a_command_that_loops_over_children_that_it_never_awaits_is_a_violation` and `test_one_that_loops_for_ever_on_a_crowded_core_still_hangs`, in `tests/testbed/test_declared.py`.

**Cost.** A settle whose command is starved may last four times as long before it gives up.
