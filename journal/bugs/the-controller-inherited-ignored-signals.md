# The controller inherited ignored signals

**How it showed.** Under `nohup`, a controller that dies of a reload by SIGHUP passed.

**Found by.** An independent check of single runs at 8c64a323.

**Cause.** The reaper reset only the two signals that Python ignores.

**Fix.** It resets every ignored signal, and the mask.

**Test.** `test_a_signal_that_winnow_ignores_still_reaches_the_controller` in `tests/testbed/test_fair_verdicts.py`.
