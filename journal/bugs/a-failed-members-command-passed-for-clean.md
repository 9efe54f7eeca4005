# A run whose `members` command failed was called clean

**How it showed.** By reading the code. With a fault in force and a `members` command that fails, a run that broke an invariant ended with "No violation" and a warning.

**Found by.** Its author, while reading the code for other cases.

**Cause.** A failed command counted as a cluster with no majority, in which no invariant applies. That is right for a majority that is known to be lost, and not for one that is unknown.

**Fix.** Such a run has no verdict.

**Test.** `test_a_run_whose_members_command_fails_is_not_called_clean` in `tests/testbed/test_declared.py`.
