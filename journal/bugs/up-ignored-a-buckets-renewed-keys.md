# `up --bucket` ignored a bucket's renewed keys

**How it showed.** The same command, with the new keys in its environment, exited with 3, since the bucket refused every store.

**Found by.** An independent check of the clients at 8211b88c.

**Cause.** The first run had copied the keys to `store.json`, where they come first.

**Fix.** `up --bucket` puts new keys there, and restarts the stores. It first tries to list, write and read with them, so that a shell with other keys cannot overwrite those that work. The first version only listed, and an independent check stopped a farm with keys that could only read.

**Test.** `tests/farm/operate/test_bucket_farm.py`.

**Cost.** A running farm stops for some seconds when its keys change.
