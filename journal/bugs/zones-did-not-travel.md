# Each node placed blobs by the zones in its own file

**How it showed.** After the step from five stores to six, 9 and 11 of 120 traces stayed at two copies once a disk was lost. In another farm `winnow stores` said that any zone might be lost while a coordinator still put three copies in one, and 1 of 11 traces went with that zone.

**Found by** an independent check of the stores at 8c64a323.

**Cause.** Lists of stores were merged by identity alone. Stores that disagreed on the zones each left the third copy to the other.

**Fix.** A store's zone has a revision, which `configure` raises. The later one wins in a merge, and the hash of the list covers it. So an upload that was placed by old zones is made again before it is acknowledged.

**Test.** `tests/farm/storage/ledger/test_changes_of_stores.py::test_new_zones_reach_every_node_once_one_store_is_started_with_them`.
