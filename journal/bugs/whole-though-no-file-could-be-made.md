# Stores that could not make a file were called whole

**How it showed.** With no free inodes, `winnow stores` exited with 0, the farm called itself ready, and no trace could be saved.

**Found by** an independent check of the stores at 8c64a323.

**Cause.** A store judged its disk by the free bytes alone. A deletion needed a new inode too, so the retention could not free such a disk.

**Fix.** Each store writes and syncs a trial file every 3 s. While that fails it is not whole, and does not count towards the three that a trace needs. A tombstone can be made of the copy's own file.

**Cost.** One small sync in 3 s on each store.

**Test.** In `tests/farm/storage/blobs/test_wholeness.py`, `test_stores_that_cannot_make_a_file_are_not_whole_and_refuse_new_work` and the test after it.
