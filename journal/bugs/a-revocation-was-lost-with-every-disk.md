# A revocation was lost with every disk

**Found by** reading, and listed as a known issue at 8211b88c.

**How it showed.** In three ways, a revoked token or key of the configuration worked again after the ledger was lost:

1. The coordinators' folders were lost too. Or one was left, and the stores let the key in until that coordinator ran.
2. A coordinator answered a revocation before its own copy was synced, if its disk took over a second.
3. `restore` did not ask for new secrets if the backup was of 984b4db8, which does not name its farm.

**Cause.** The secrets lay in the configuration's folder, and their revocations only in other places.

**Fix.** Coordinators and stores each keep the revocations in their own folder and beside their configuration file. A request to revoke waits for the coordinator's copy, and is answered `unknown` if no disk takes it in 10 s. An old backup is known as this farm's by the random identities of its voters.

We did not tie the tokens to the ledger that first saw them. That needs the same file beside the configuration, to remember which ledger it was, and it would shut out every worker of a farm on which nothing was revoked.

**What is left.** If the node cannot write beside its configuration, or that folder is set up again from the files that `configure` wrote, and every other disk is lost, the farm has just the bytes of a new one. No program can tell the two apart.

**Tests.** `test_a_revoked_token_and_key_stay_revoked_though_every_store_has_lost_its_disk`, whose third case is what is left, `test_a_revocation_is_answered_only_once_a_slow_disk_has_the_coordinators_copy` and `test_a_backup_that_does_not_name_its_farm_needs_new_secrets_only_on_that_farm`.

**Cost.** A revocation waits for two syncs. A backup of 984b4db8 is refused once on its own farm, if that has lost its ledger.
