# The playbook restarted no store after one had moved

**How it showed.** A store got another host, and the playbook was run with the new configuration. It started the new store, waited an hour before it would restart the first of the others, and failed.

**Found by.** Its author, while reading the code for other cases.

**Cause.** It restarts a store only once all are whole. But a store that still has the old address cannot compare its blobs with the new store's, and is not whole until it has been restarted.

**Fix.** `winnow stores` names each store that lists another at an address which that one does not have. While there is such a store, the playbook goes on once all the stores serve, as the guide does by hand. After the last restart it waits until all are whole, as before.

**Test.** `test_the_playbook_restarts_the_stores_after_one_has_moved` runs that task on real stores, with no systemd.

## Nor on a full farm, or for a store that had the old file

**How it showed.** A store was added to a farm that was full. The old stores free their surplus copies only once they have been restarted, and the playbook would restart none until three had room. It also waited in vain for a store that had been rebooted with the old `store.json`. By reading, the same held for new keys of a bucket.

**Found by.** An independent check.

**Cause.** The same: it waited for something that only the restart could bring.

**Fix.** `winnow stores` still exits with 3 then, but says that it is safe to restart one store. It says so if all serve, and each is whole or has a complaint that a new configuration may cure. The playbook goes on at that line, unless the store that it has just restarted still has such a complaint, so bad keys stop it at the first store.

**Test.** `test_and_while_fewer_than_three_have_room` and `test_a_store_that_is_not_whole_holds_up_a_restart_unless_that_may_cure_it`.

**Cost.** The playbook can now finish on a farm that is still full, or that has two stores on one machine.
