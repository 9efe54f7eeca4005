# A port that another program had taken was blamed on the controller

**How it showed.** While a replica was down, another program began to listen on its port. The replica's restart died of "Address already in use", and that was reported as its crash.

**Found by.** Its author, while reading the code for other cases.

**Cause.** Winnow's claim on a port keeps only other runs of Winnow away.

**Fix.** Before each start, Winnow looks whether a process outside the run holds one of the ports. If so, the run ends with an error that is the machine's doing, and such a replay is made again.
A port that is held by the run's own processes, or by a closed socket in TIME_WAIT, is still the controller's business. So is one that is taken in the moment between its start and its `bind`.

**Test.** `tests/testbed/test_bad_controllers.py::test_a_port_that_another_program_takes_is_not_held_against_the_controller`.
