# The playbook restarted no store after one had moved

**How it showed.** A store got another host, and the playbook was run with the new configuration. It started the new store, waited an hour before it would restart the first of the others, and failed.

**Found by.** Its author, while reading the code for other cases.

**Cause.** It restarts a store only once all are whole. But a store that still has the old address cannot compare its blobs with the new store's, and is not whole until it has been restarted.

**Fix.** `winnow stores` names each store that lists another at an address which that one does not have. While there is such a store, the playbook goes on once all the stores serve, as the guide does by hand. After the last restart it waits until all are whole, as before.

**Test.** `test_the_playbook_restarts_the_stores_after_one_has_moved` runs that task on real stores, with no systemd.
