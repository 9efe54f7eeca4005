# A trace's only build lay in a cache

**How it showed.** A trace names its bundle or image by a hash, and the archive lay under `~/.cache`. Whoever cleared that could no longer replay the trace.

**Found by.** An independent reading of the documents at 8c64a323.

**Cause.** Archives were kept beside their unpacked copies, which really are a cache.

**Fix.** Whenever a bundle is used, each archive in the cache gets a spare in `$XDG_DATA_HOME/winnow/bundles`, if that can be written. A lost or damaged archive is restored from its spare. A folder that `WINNOW_INSTALLS` names stays as it is, since its owner chose it.

**What failed.** The first fix moved the archives there. An independent attempt to break that fix found that a user with no home could then not record, and that setting `WINNOW_INSTALLS` to its default hid the archives.

**Cost.** Archives take twice the room.

**Test.** `test_clearing_the_cache_loses_no_build` in `tests/builds/test_bundles.py`.
