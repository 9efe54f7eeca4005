# `up --bucket` ignored a bucket's renewed keys

**How it showed.** The same command, with the new keys in its environment, exited with 3, since the bucket refused every store.

**Found by.** An independent check of the clients at 8211b88c.

**Cause.** The first run had copied the keys to `store.json`, where they come first.

**Fix.** `up --bucket` puts new keys there, and restarts the stores. It first tries them on the bucket, so that a shell with unrelated keys cannot overwrite those that work.

**Test.** `tests/farm/operate/test_bucket_farm.py`.

**Cost.** A running farm stops for some seconds when its keys change.
