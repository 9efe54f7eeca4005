# Files that vanished under a store were missed ever later, while it said that it was whole

**How it showed.** With 300,000 blobs, stores that had each lost 700 copies said that they were whole for 8 to 38 s. And a store whose blobs had all vanished while two others were down still vouched for its listing, so that a backup of no blobs exited with 0.

**Found by.** An independent review of `422eb5c`.

**Cause.** Only the comparison with other stores found a loss, and a store rests twenty times as long as that takes. A loss that it found did not make the store doubt the blobs that it had held in another's place.

**Fix.** A store notes the time of change of each of its 256 folders after each change of its own, and looks at them twice a second (`blobs/watching.py`). Any other time counts as damage does: the store is not whole until it has compared itself with every other store. A removal within the same tick of the kernel's clock as one of the store's own changes to that folder is still found only by the comparison.

**Test.** `tests/farm/storage/blobs/test_wholeness.py::test_a_store_with_many_blobs_soon_misses_those_that_vanish`. It makes the rest last for hours, in place of writing 300,000 files.

**Cost.** Two more calls of `stat` for each file that is saved or removed, and 512 a second.
