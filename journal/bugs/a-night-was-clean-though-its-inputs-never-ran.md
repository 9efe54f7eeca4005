# A night was clean although the command of its input could never be run

**How it showed.** The program that an `[[input]]` calls was not installed on the workers. Every such input exited with 127, and the controller crashed at the first that worked. Nights and campaigns passed, and said nothing of it.

**Found by.** An independent check of the clients.

**Cause.** A failed command is only a warning, since a sound controller may refuse an input. Nights and campaigns dropped the warnings.

**Fix.** A run notes how the command of each kind of input has fared. A night complains of one that exited with 126 or 127 and never worked. A campaign's run with such a command fails its task, so that a worker which has the program can make it. A failure while a fault has the replica down is not noted, since the command may need its process; an independent check found that this failed a sound campaign.
`winnow record` and plain `winnow fuzz` still passed such a run with a warning. They now exit with 4, for a scenario's own `run` line too. So did the pytest plugin, as an independent check found. Its test now fails, since `winnow.api` gives such a run no verdict (`test_and_pytest_fails_a_scenario_with_such_an_input`).

**Still open.** A command that always fails with another status, as a script may if it lacks a program, looks like an input that the controller refuses. A night remarks on it, and passes. A campaign says nothing, and `record` and `fuzz` only warn.

**Test.** `tests/night/test_unrunnable_inputs.py`, whose last test is expected to fail, and `test_nor_has_a_scenario_whose_own_command_never_works`, whose last case is.

**Cost.** A campaign whose command can be run nowhere is made six times before it fails.

**Since then.** A command that always fails costs the verdict too, and those tests pass. See [One outcome](../one-outcome.md).
