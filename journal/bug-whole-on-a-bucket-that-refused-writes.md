# The stores were whole on a bucket that refused writes

**How it showed.** A bucket's keys lost the right to write. Every submission was refused, and `winnow stores` exited with 0.

**Found by.** An independent check of the operator's tools.

**Cause.** A store only listed the bucket to find out how it was.

**Fix.** Each store also writes an empty file to the bucket: as it starts, every 15 s, and as soon as a blob is refused. While that fails, the store is not whole, and gives the bucket's error. It still serves reads. A bucket that takes an empty file and refuses larger ones is not noticed in this way, and shows only in the refusals.

**Test.** `tests/farm/blobs/test_bucket.py::test_no_store_is_whole_while_the_bucket_refuses_writes`

**Cost.** Five small writes every 15 s. A bucket that keeps old versions keeps theirs too.
