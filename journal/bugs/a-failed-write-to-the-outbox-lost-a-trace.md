# One failed write to the outbox lost a failing trace

**How it showed.** One `fsync` on a worker gave EIO. The trace was nowhere, and its campaign said that it waited on that worker.

**Found by.** An independent check of the farm's core at 8211b88c.

**Cause.** The outbox delivered only what was on its disk, and the error dropped the bytes.

**Fix.** A trace that the disk will not take stays in memory. The outbox offers it to the farm and to the disk in turns, until one of them has it.

**Test.** `tests/farm/worker/test_seen_failures.py`, the two tests with "from_memory" in their names.
