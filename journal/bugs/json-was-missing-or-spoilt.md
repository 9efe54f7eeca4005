# JSON was missing for a wrong argument, and spoilt by a closed stderr

**How it showed.** `replay --json --times 0` printed nothing on stdout. With stderr closed, notes went to stdout, and `fuzz` exited with 70.

**Found by.** An independent check of the clients at 8211b88c.

**Cause.** Typer told of mistakes in the arguments by itself. Python prints to stdout if the file that it is given is None.

**Fix.** Such a mistake ends the command as any other does, and a closed stderr is replaced by /dev/null at the start.

**Test.** `tests/cli/local/test_exit_statuses.py`, the tests of a mistake in the arguments and of a closed stderr.
