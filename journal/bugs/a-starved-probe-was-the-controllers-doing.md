# A probe that ran out of CPU was called the controller's doing

**How it showed.** A run had no verdict because "the controller was starved of CPU", and yet `is_controllers_doing` was true. So its replay counted against the build, and was not made again.

**Found by.** Its author, while reading the code for other cases.

**Cause.** The probe before a fault gave only its reason, and did not note the starvation as a settle does.

**Fix.** It now gives the same kind of answer as a settle.

**Test.** `tests/testbed/test_deadlocks.py::test_a_probe_that_ran_out_of_cpu_is_not_the_controllers_doing`.
