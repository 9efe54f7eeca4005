# One sick machine made a sound controller's timed night exit with 3

**How it showed.** In the simulation the controller kept no switch on one machine of four. The night complained of runs that could not be finished.

**Found by.** Its author, while reading the code for other cases.

**Cause.** Only a single run was held and retried. A shift's runs all counted against the controller.

**Fix.** The night counts, by topology and machine, the runs that had no verdict even before their first input (`night/sickness.py`). They are excused only if all are of one or two machines, at least four of each, and chance would do that less than once in 1,000.
The same must hold of [whole shifts](a-build-that-spoilt-its-sandbox-passed-a-night.md). The night then names those machines. A run that hangs after an input is never excused.

**Test.** `test_a_timed_night_does_not_hold_the_runs_of_a_sick_machine_against_the_controller`, and `tests/night/test_sickness.py`.

**Cost.** A build whose start fails only on the farm's slowest machine passes its night, with a remark.
