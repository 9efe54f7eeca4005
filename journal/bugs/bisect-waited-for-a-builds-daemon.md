# `bisect` hung or crashed on ordinary repositories

**How it showed.** It waited for ever for a build that had left a daemon, failed one that used `source`, and exited with 70 for a Latin-1 commit message.

**Found by.** An independent review of the design at 8c64a323, and a check of the Action.

**Cause.** It read a pipe to its end, used /bin/sh where the Action uses bash, and decoded git's output strictly.

**Fix.** The build writes to a file, under bash. git's output is decoded as file names are.

**Test.** `test_a_build_runs_under_bash_and_may_leave_a_daemon_behind`, `test_a_commit_message_may_be_in_another_encoding`.
