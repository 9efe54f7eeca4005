# A test of reverts no longer noticed a reverted store that went on voting

**How it showed.** With a store3 that only logs that it may have gone back, and goes on, `test_a_reverted_store_makes_no_quorum_with_two_laggards` still passed.

**Found by.** An independent check of a fix.

**Cause.** It was the test's. It paused its two laggards, and a paused store now restarts. So there was no quorum, whatever store3 did.

**Fix.** Only the laggards' NATS servers are frozen, and the revert is made again if one was replaced meanwhile. That alone was not enough: the laggards have met the twin, so they take store3 for a stranger, and end such a quorum themselves after 6 s. So the test also demands that store3 has ended all its reverted processes, and has no new server. It now fails with that store3. If the laggards also trust strangers, it fails with a stale read.

**Test.** `tests/farm/storage/ledger/test_reverts.py::test_a_reverted_store_makes_no_quorum_with_two_laggards`
