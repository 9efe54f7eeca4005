# An empty entry in PYTHONPATH showed controllers the folder of their worker

**How it showed.** After `export PYTHONPATH=$PYTHONPATH:/x`, a sandboxed controller read a private file in the folder where its worker had been started. Under `winnow up` no controller started.

**Found by.** An independent review of `422eb5c`.

**Cause.** The sandbox shows all that is on Python's path, and Python takes an empty or relative entry for the current folder.

**Fix.** Such entries are left out, and so is any entry that is the root folder.

**Test.** `tests/farm/worker/test_pythonpath.py`, and `tests/farm/worker/test_mounts.py`.
