# Shared memory counted once for each fork

**How it showed.** A correct controller of 600 MiB forked seven idle helpers, and was at fault for passing 4 GiB.

**Found by.** An independent check of the clients at 8211b88c.

**Cause.** The worker added up each process's resident memory.

**Fix.** If that sum passes the limit, it reads each process's proportional share, which takes longer, and goes by that.

**Test.** `tests/farm/worker/test_shared_memory.py`.
