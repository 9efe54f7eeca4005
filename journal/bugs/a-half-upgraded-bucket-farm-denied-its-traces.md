# Stores of 8211b88c could not find what an upgraded store had put in the bucket

**How it showed.** A farm with a bucket was upgraded one store at a time. When the first upgraded store then crashed, or was taken back to 8211b88c, 8 of 30 and 6 of 40 new traces got "was saved, but no store has it now", and `winnow stores` said `LOST`.

**Found by.** An independent check of the change that put a farm's id in the names of its objects, before that was released.

**Cause.** An earlier store takes only names without an id, and any one store's "no" is believed in a bucket.

**Fix.** An upgraded store saves each blob under both names while the ledger began in an earlier format and has no inventory, which the first upgraded coordinator makes. To demand that all stores be upgraded at once would have needed no code, but it breaks the manual of 8211b88c, and leaves no way back.

**Test.** `tests/farm/storage/blobs/test_upgrading.py` and `test_bucket.py`.

**Cost.** During the upgrade each blob takes one more request and twice the room, and the retention never frees the second object. A store that has just started writes only the new name until it has read the ledger once.
