# The stores were whole though every copy of a trace had vanished

**How it showed.** All three copies of an acknowledged trace were removed under running stores, as a clean-up job would do. Within 5 s `winnow stores` exited with 0, and no log had a word of it. Only a fetch or a backup told of the loss.

**Found by.** An independent check of the running farm.

**Cause.** A store took the blobs that should exist from the stores' present listings, and this one was in none.

**Fix.** A running store remembers those of its copies of which it has seen three. If one is then on no store, under any generation, and has no tombstone, the store says `LOST` and logs its id. That ends once the blob is saved again, or the store is restarted.

That list is only in memory. So once every store is whole, `winnow stores` also holds every blob that the ledger names against the listings, on disks or in a bucket. At first it did so only for submitted traces, and missed results, logs and builds. It now finds the names as a backup does. A blob is lost only if the ledger names it both before and after every store has said that it has no copy.

A list on each store's disk was considered. It would be wiped with the disk, would lack the blobs of the last moments before a stop, would know nothing of a bucket, and would raise a false alarm on a disk that returns after its tombstones have expired.

A rolling upgrade waits for this command, and three lost disks take a tenth of all blobs with them. So `--give-up` records in the ledger all that are lost now. It replaces a tombstone that the operator had to make for each trace, and that lasted for only 90 days.

**Test.** `tests/farm/storage/blobs/test_wholeness.py::test_nor_once_every_copy_has_vanished`, `test_the_stores_are_not_whole_if_a_trace_vanished_while_they_were_stopped` among the tests of backups, and `tests/farm/operate/test_lost_blobs.py`.

**Cost.** About 70 bytes of a blob server's memory for each copy, and some more time for each comparison. On a whole farm, `winnow stores` reads the ledger and every listing. With 50,000 jobs, 5,000 archived histories, 80,000 blobs and a ledger of 418 MB, and the stores on the same three cores, that took 8 to 11 s, against 2.8 s for the traces alone. The first call took 27 s, since it fetches the archives, and remembers what they name in the operator's `~/.cache/winnow/`. A worker that reports a log which it never saved raises the alarm too. The farm's page shows only what the stores themselves notice.
