# A restore undid a machine's revocation, and to repeat that did not help

**How it showed.** After a backup, a host got a new key, which was stolen and revoked. The backup was restored, and `winnow workers --revoke HOST` was repeated, as the guide said. It succeeded, and the key was refused. After the stores' next restart the key read traces again.

**Found by.** An independent check.

**Cause.** A host's name stands for the keys that are on the list of workers, and the restored list had only the old one. It could not learn of the new one, since the running stores still kept that out from memory.

**Fix.** `winnow restore` reads the revoked machines from the most advanced ledger that the farm's stores have, which needs no quorum, and adds them to the ledger that it puts in place.

**Test.** `test_a_machine_that_was_revoked_after_the_backup_stays_revoked`.

**Cost.** `restore --replace` downloads the farm's ledger once, and needs room for it among the temporary files. If it cannot, it warns and goes on. A restore no longer takes back a machine that was revoked by mistake: give that a new key.

## What is left

A host's name still does not revoke a key of which the ledger has no record, if it has one of another key of that host. That is a second key that has not been used yet, one whose workers `--forget-missing` has dropped, or one from after a backup if the farm's own ledger is gone. The command prints the identities that it has revoked, and an identity can always be revoked.

Keys are made without the farm, and have no date. So such a key looks just like the one with which the machine is later taken back, which must work. To revoke the host itself would shut that out too. To refuse a host that is silent would refuse the ordinary case, in which a machine that was broken into is first switched off. A fix needs a new form of key, and was not built. `test_a_hosts_name_revokes_a_second_key_of_which_the_farm_has_not_heard` shows it.
