# A replay's process crashed as it collected its parent's garbage

**How it showed.** Now and then, a replay that followed the loading of a target with a bundle died of a segmentation fault just after its fork. It was inconclusive.

**Found by.** The test suite.

**Cause.** A bundle is packed by a compressor with threads of its own. A cycle between the `tarfile` and its members kept that alive until the next collection.
If the collection fell in a forked process, before that had frozen its heap, it joined threads that only the parent had.

**Fix.** Packing leaves no such cycle. And a replay's process is forked with the collector off, and turns it on once its heap is frozen, so it runs no finalizer of a caller's garbage either.

**Test.** `tests/minimize/test_pool.py`.
