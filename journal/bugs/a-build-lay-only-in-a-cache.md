# A trace's only build lay in a cache

**How it showed.** A trace names its bundle or image by a hash, and the archive lay under `~/.cache`. Whoever cleared that could no longer replay the trace.

**Found by.** An independent reading of the documents at 8c64a323.

**Cause.** Archives were kept beside their unpacked copies, which really are a cache.

**Fix.** They are kept in `$XDG_DATA_HOME/winnow/bundles`. Those in the cache are all moved there when any bundle is first used, each synced before its old copy goes. A folder that `WINNOW_INSTALLS` names stays as it is, since its owner chose it.

**Cost.** A new archive is written twice.

**Test.** `test_clearing_the_cache_loses_no_build` in `tests/builds/test_bundles.py`.
