# The storage of `winnow fuzz --keep-going` confirmed writes that it had not synced, and served damaged blobs

**How it showed.** By reading. A power cut could take back the last jobs, or leave a night that named a book which it had already deleted. A result with a flipped bit was given out as it was.

**Found by.** Its author, while reading the code for other cases.

**Cause.** Its SQLite file synced only at checkpoints, and blobs were not held against their ids.

**Fix.** Every append is synced, as are the new folders. A blob is hashed when it is read.

**Test.** `tests/farm/operate/test_folder_storage.py`.

**Cost.** One `fsync` for each append.
