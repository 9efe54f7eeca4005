# Nothing ran on conda-forge's Python

**How it showed.** Every run ended with status 70, and no store served.

**Found by.** An independent check of the clients at 8211b88c.

**Cause.** That Python is built for an old C library, and so lacks `memfd_create` and the calls for pidfds.

**Fix.** `testbed/system/syscalls.py` makes those calls through the machine's own C library, on every Python.

**Test.** `tests/testbed/test_syscalls.py`.
