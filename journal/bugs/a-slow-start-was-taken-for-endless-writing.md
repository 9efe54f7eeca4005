# A controller that loaded for long was taken to write without end

**How it showed.** A toy listened, loaded for 12 s, and then greeted its switches. Winnow warned that it "never stops changing the switches' tables", ended the start-up at its first message, and from then on waited only `grace` for its work.

**Found by.** Its author, while reading the code for other cases.

**Cause.** The time in which the controller had said nothing was counted as time in which it had kept writing.

**Fix.** That time is counted from the controller's first message.

**Test.** `tests/testbed/test_deadlocks.py::test_one_that_loads_for_long_is_not_taken_to_write_without_end`.
