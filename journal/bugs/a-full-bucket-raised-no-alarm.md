# A farm on a full bucket said that it accepted work

**Found by** an independent check of the operator's tools, at 6ab5cabb.

**How it showed.** A bucket refused every write. A trace was answered `recovering`, so `winnow submit` tried for a minute. `/v1/ready?to_write=true` gave 200, and `winnow_accepting` stayed 1, so no alert fired. No data was lost.

**Cause.** A store knew of the refusal, and was [not whole](whole-on-a-bucket-that-refused-writes.md). But it always said that a bucket has room.

**Fix.** It has no room while its trial write is refused, so the farm refuses new work as it does for full disks, with the bucket's error. To say that it takes no uploads was rejected: `winnow up` would then not start a farm whose traces can still be fetched.

**Cost.** A bucket that is nearly full, and has refused a trace of up to 8 MiB, gets no smaller one either until there is room for that.

**Test.** `test_no_store_is_whole_or_has_room_while_the_bucket_refuses_writes` in `tests/farm/storage/blobs/test_bucket.py`.
