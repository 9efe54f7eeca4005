# Half-open connections had correct controllers blamed

**How it showed.** After 60 s without power, a switch ignored the controller's writes for 43 s more. And an invariant's command failed the run before the controller's own timeout could find the dead connection.

**Found by.** An independent check of single runs at 8c64a323.

**Cause.** Later writes did not count while a retry was pending. The wait for the timeout took a violation for over if no invariant but a command showed it.

**Fix.** A write to a switch that has power is reset at once, as the guide says. A command's violation gets the whole wait.

**Test.** `test_a_write_after_a_long_power_loss_resets_the_old_connection` and the next in `tests/testbed/test_fair_verdicts.py`.
