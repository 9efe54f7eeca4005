# An added store was whole though it took no uploads

**How it showed.** A sixth store could reach the other stores' blob servers, but not their `ledger_port`. It refused every upload, and `winnow stores` called it whole. Coordinators counted it among the stores that can save a trace. Nothing was lost, since the uploads went to other stores.

**Found by.** An independent check of a fix.

**Cause.** A store takes uploads only while it has lately heard from the first five that [no other machine has its place](a-replaced-stores-old-machine-came-back.md). Its report did not say so. One of the first five is not whole then anyway, since it has no quorum.

**Fix.** Such a store is not whole, says why, and does not count as one that can save a trace. With a bucket it needs no such word, and nothing changes.

**Test.** `tests/farm/storage/ledger/test_added.py`.

**Cost.** None.
