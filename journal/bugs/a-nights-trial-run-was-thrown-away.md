# `winnow fuzz --keep-going` threw away a failure of its first run

**How it showed.** A controller crashed in its first start on a machine, and never again. `winnow fuzz --keep-going` exited with 0, and kept no trace.

**Found by.** An independent check of the clients.

**Cause.** The command begins with one run that has no inputs, to see whether the controller starts. That run was not recorded, and nobody looked at its verdict.

**Fix.** The run is recorded. If it fails, its trace becomes the night's first failure. If the controller keeps it from a verdict, the night complains of that.

**Test.** `test_a_crash_in_only_the_very_first_start_does_not_vanish_from_a_night` and `test_a_hang_in_only_the_very_first_start_does_not_vanish_from_a_night` in `tests/cli/local/test_keep_going.py`.

**Cost.** That run now waits out `grace`, as the night's other runs do.
