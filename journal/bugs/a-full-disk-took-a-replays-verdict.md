# A full disk took a replay's verdict

**How it showed.** `winnow replay --logs` and `--keep` exited with 2 and no verdict, though the bug had come back.

**Found by.** An independent check of the clients at 8211b88c.

**Cause.** Only one of the three places that save a replay's files bore an error.

**Fix.** All three note the error, and go on.

**Test.** `tests/cli/local/test_exit_statuses.py::test_a_replay_whose_files_cannot_be_kept_still_gives_its_verdict`.
