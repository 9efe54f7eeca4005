# The pytest plugin passed a scenario whose command had failed

**How it showed.** A scenario reloaded the controller with a `run` line, whose script had been renamed. Nothing was reloaded, and the test passed.

**Found by.** An independent check of the clients.

**Cause.** The failure was only a warning, which pytest does not show for a test that passes.

**Fix.** The test fails, and names the input. A declared input may still fail, since a sound controller may refuse one during a fault.

**Test.** `test_pytest_fails_a_scenario_whose_command_failed`.

**Cost.** A command that is meant to fail needs a `|| true`.
