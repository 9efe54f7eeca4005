# The stores were whole though every copy of a trace had vanished

**How it showed.** All three copies of an acknowledged trace were removed under running stores, as a clean-up job would do. Within 5 s `winnow stores` exited with 0, and no log had a word of it. Only a fetch or a backup told of the loss.

**Found by.** An independent check of the running farm.

**Cause.** A store took the blobs that should exist from the stores' present listings, and this one was in none.

**Fix.** A running store remembers those of its copies of which it has seen three. If one is then on no store, under any generation, and has no tombstone, the store says `LOST` and logs its id. That ends once the blob is saved again, or the store is restarted.

That list is only in memory, and one on the disk would be wiped with the copies. So once every store is whole, `winnow stores` also holds the ledger's saved traces against the listings, on disks or in a bucket. It calls a trace lost only if every store says that it has no copy, and the trace's mark in the ledger has not changed since it was read. It names a tombstone with which an operator can give the trace up, since a rolling upgrade waits for this command.

**Still open.** Only submitted traces have such marks. Results, logs, builds and the traces of campaigns are not missed if they vanish while their stores are stopped, since only the jobs and their archived histories name them. `winnow backup` reads all those, and exits with 3. The farm's page shows only what the stores themselves notice.

**Test.** `tests/farm/blobs/test_wholeness.py::test_nor_once_every_copy_has_vanished`, and `test_the_stores_are_not_whole_if_a_trace_vanished_while_they_were_stopped` among the tests of backups. `test_nor_if_they_vanished_while_their_stores_were_stopped` is expected to fail.

**Cost.** About 70 bytes of a blob server's memory for each copy, and some more time for each comparison. On a whole farm, `winnow stores` reads every trace's marks and every listing.
