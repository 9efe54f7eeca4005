# `winnow fuzz --keep-going` threw away a failure of its first run

**How it showed.** A controller crashed in its first start on a machine, and never again. `winnow fuzz --keep-going` exited with 0, and kept no trace.

**Found by.** An independent check of the clients.

**Cause.** The command begins with one run that has no inputs, to see whether the controller starts. That run was not recorded, and nobody looked at its verdict.

**Fix.** The run is recorded. If it fails, its trace becomes the night's first failure. If the controller keeps it from a verdict, the night complains of that.

**Test.** `test_nor_does_a_crash_that_comes_only_in_the_very_first_start` and `test_nor_a_hang_there` in `tests/cli/local/test_keep_going.py`.

**Cost.** That run now waits out `grace`, as the night's other runs do.
