# Stopping Winnow was the controller's crash

**How it showed.** SIGTERM to Winnow and its children, as a service manager sends it, gave a `crash` by signal 9.

**Found by.** An independent check of single runs at 8c64a323.

**Cause.** A reaper that ended without a status was read as a kill of its command.

**Fix.** Such a run is lost. That holds for the commands of inputs and invariants too.

**Test.** `test_a_run_is_lost_if_the_controllers_reaper_is_stopped` in `tests/testbed/test_fair_verdicts.py`.
