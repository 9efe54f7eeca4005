# A tombstone that was copied without its date deleted a restored trace

**How it showed.** A retention deleted a trace, the disks were replaced, and an earlier backup was restored. Then one store was put back from a copy that had been made with `cp -r`. Within seconds every store had deleted the trace.

**Found by.** An independent check of a fix.

**Cause.** A tombstone's date was that of its file, so a copied one looked newer than the restored trace. Its age could also mislead if a clock had been set since, as when a VM is reverted.

**Fix.** The date is written into the tombstone, with a checksum. It is no later than the farm's time, so one fast clock cannot date it ahead. A tombstone without a sound date removes no other store's copy. A copy goes only if it is older both by that date and by the age that the tombstone's store gives. A copy's own date is still that of its file, since copying makes that newer, which keeps it. A new copy also no longer gives way to an older one of the next generation, which may have a tombstone of its own. To require three tombstones was considered: a deletion that is still on its way has fewer, and a farm of six stores can have three that a put did not meet.

**Test.** `tests/farm/storage/blobs/test_tombstones.py`, and `tests/farm/storage/ledger/test_store.py::test_a_tombstone_is_dated_no_later_than_the_farm_s_time`

**Cost.** A tombstone takes a block of the disk and one more sync. If a store missed a deletion, and the tombstones have no date or the clocks differ by more than the blob's age, the blob comes back and wastes room.
