# The Python API ran in its caller's process

**How it showed.** It showed in four ways. A module that the caller had imported stood in for the judge's of that name, so `api.replay` passed a bug that the command reproduced. In threads, one target was judged by another's helper, in 29 of 30 runs, and the caller's stdout stayed redirected. In a `multiprocessing.Pool`, `api.replay` raised an AssertionError. And `api.minimize` imported a `secrets.py` from the current folder.

**Found by.** An independent check of the clients at 8211b88c.

**Cause.** A run changes what is common to a process: its modules, its path, its descriptors and its garbage collector. The one function that had a process of its own began it with the current folder on its path.

**Fix.** Every run of the API and of the pytest plugin has a new process, which `winnow/apart.py` starts. A lock and a list of modules to hide would have mended two of the four. That process, and the nodes' own children, leave the current folder off their path. It costs about 0.6 s a call.

**Test.** `tests/test_api_apart.py`.
