# A farm on a full bucket said that it accepted work

**Found by** an independent check of the operator's tools, at 6ab5cabb.

**How it showed.** A bucket refused every write. A trace was answered `recovering`, so `winnow submit` tried for a minute. `/v1/ready?to_write=true` gave 200, and `winnow_accepting` stayed 1, so no alert fired. No data was lost.

**Cause.** A store knew of the refusal, and was [not whole](whole-on-a-bucket-that-refused-writes.md). But it always said that a bucket has room.

**A fix that failed.** It gave a store no room while its trial write was refused, and the script that showed the bug then passed.

An independent attempt to break that fix stopped two working farms for good. One bucket let no object be overwritten, so it refused only the trial. The other took no object over 1 MiB, so one large bundle kept out every team's small traces. That is worse than a missing alarm.

To say that such a store takes no uploads was rejected too: `winnow up` would then not start a farm whose traces can still be fetched.

**Fix.** When its trial write is refused, a store also tries an object under a new name, as large as the refused blob but 64 KiB at most. It has no room only while that is refused too. Both buckets above take such an object, and one whose quota is used up does not. A bucket with just over 64 KiB left still counts as having room, though its stores are not whole.

**Tests.** `test_no_store_has_room_while_the_bucket_refuses_every_write` in `tests/farm/storage/blobs/test_bucket.py`, and the two after it.
