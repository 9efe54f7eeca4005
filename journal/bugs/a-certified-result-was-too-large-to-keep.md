# A certified result was too large to keep

**How it showed.** Each replay's log had 45 MiB. The search certified a result, and then failed with nothing to fetch.

**Found by.** An independent check of the limits at 8211b88c.

**Cause.** A result holds six logs or more in one file of at most 256 MiB.

**Fix.** If they do not fit, their long messages are cut short, to 4,096, 64 or 8 bytes, and the result's warnings say so. On a farm the whole logs stay with the job's history.

Two other ways were weighed. Logs in files of their own would leave a result that cannot be verified by itself. A larger limit would only move the problem, and every reader's memory rests on it.

**Test.** `tests/trace/test_abridging.py`, the two tests of results.
