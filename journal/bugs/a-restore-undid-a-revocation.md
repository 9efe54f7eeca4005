# A restore undid a machine's revocation, and to repeat that did not help

**How it showed.** After a backup, a host got a new key, which was stolen and revoked. The backup was restored, and `winnow workers --revoke HOST` was repeated, as the guide said. It succeeded, and the key was refused. After the stores' next restart the key read traces again.

**Found by.** An independent check.

**Cause.** A host's name stands for the keys that are on the list of workers, and the restored list had only the old one. It could not learn of the new one, since the running stores still kept that out from memory.

**Fix.** `winnow restore` reads the revoked machines from the most advanced ledger that the farm's stores have, which needs no quorum, and adds them to the ledger that it puts in place.

**Test.** `test_a_machine_that_was_revoked_after_the_backup_stays_revoked`.

**Cost.** `restore --replace` downloads the farm's ledger once, and needs room for it among the temporary files. If it cannot, it warns and goes on. A restore no longer takes back a machine that was revoked by mistake: give that a new key.

## Dated keys

A host's name still did not revoke a key of which the ledger had no record: a second one that was never used, one that `--forget-missing` had dropped, or one from after a backup. Keys are made without the farm, and had no date, so such a key looked just like the one with which the machine is later taken back. To revoke the host itself would shut that out too. To refuse a silent host would refuse the ordinary case, in which a machine that was broken into is first switched off.

An identity now ends in the second at which it was made, and to revoke a host records the farm's time. A key with no date counts as older than any. A counter for each host was no option, since an operator deletes the old key's file to make the next. `test_a_hosts_name_revokes_its_keys_so_far_and_no_later_one` guards it.

## What is left

An unknown key escapes if the clock that dated it was so far ahead that its date has not come when the host is revoked. Known keys are revoked by their identities too, whatever their dates.
