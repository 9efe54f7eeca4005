# A restore or a restart undid a revocation

**How it showed.** A restore brought back tokens that had been revoked since the backup. A revoked machine of a pool got a new key at its next start.

**Found by.** An independent reading of the documents at 8c64a323.

**Cause.** A restore carried over only the machines' revocations. Joining looked only at whether the whole pool was revoked.

**Fix.** A restore carries over both logs' revocations. A revoked host or key joins only with a newer token.

Two cases cannot be told from what must be allowed. If the ledger is lost, nothing holds the later revocations. And an unused key that a fast clock dated before a host's revocation has the same bytes as one that a right clock dates after it, since `configure` makes keys without the farm. Revoking that key's identity ends it.

**Cost.** To take a pool's machine back needs a new token.

**Test.** `tests/farm/operate/test_backup_faults.py::test_a_token_that_was_revoked_after_the_backup_stays_revoked`, and `tests/farm/machines/test_pools.py::test_a_revoked_machine_joins_again_only_with_a_new_token`.
