# The stores were whole on a bucket that refused writes

**How it showed.** A bucket's keys lost the right to write. Every submission was refused, and `winnow stores` exited with 0.

**Found by.** An independent check of the operator's tools.

**Cause.** A store only listed the bucket to find out how it was.

**Fix.** Each store also writes an empty file to the bucket: as it starts, and every 15 s. Once a blob has been refused, it tries a file of that size, of up to 8 MiB, since a bucket whose quota is used up still takes empty ones. While either fails, the store is not whole, and gives the bucket's error. It still serves reads.

**Test.** `tests/farm/storage/blobs/test_bucket.py::test_no_store_is_whole_while_the_bucket_refuses_writes` and `test_nor_once_it_has_refused_a_trace_for_its_size`.

**Cost.** Five small writes every 15 s. A bucket that keeps old versions keeps theirs too. While a size is refused, each store sends the bucket up to 1 MB a second.
