# The stores were whole though every copy of a trace had vanished

**How it showed.** All three copies of an acknowledged trace were removed under running stores, as a clean-up job would do. Within 5 s `winnow stores` exited with 0, and no log had a word of it. Only a fetch or a backup told of the loss.

**Found by.** An independent check of the running farm.

**Cause.** A store took the blobs that should exist from the stores' present listings, and this one was in none.

**Fix.** A running store remembers those of its copies of which it has seen three. If one is then on no store, under any generation, and has no tombstone, the store says `LOST` and logs its id. That ends once the blob is saved again, or the store is restarted.

**Still open.** The list is only in memory, so copies that vanish while their stores are stopped are not missed, nor those that vanish before the stores have first compared them. A list on the disk would go back or be wiped with the copies. To hold the ledger against the listings would cover that, but was not built. `winnow backup` does it, and exits with 3.

**Test.** `tests/farm/blobs/test_wholeness.py::test_nor_once_every_copy_has_vanished`. `test_nor_if_they_vanished_while_their_stores_were_stopped` is expected to fail.

**Cost.** About 70 bytes of a blob server's memory for each copy, and some more time for each comparison.
