# A restore or a restart undid a revocation

**How it showed.** A restore brought back tokens that had been revoked since the backup. A revoked machine of a pool got a new key at its next start.

**Found by.** An independent reading of the documents at 8c64a323.

**Cause.** A restore carried over only the machines' revocations. Joining looked only at whether the whole pool was revoked.

**Fix.** A restore carries over both logs' revocations. A revoked host or key joins only with a newer token.

If the ledger is lost, nothing holds the later revocations. A key that a fast clock had dated [was fixed later](a-fast-clock-saved-a-key-from-revocation.md).

**Cost.** To take a pool's machine back needs a new token.

**Test.** `tests/farm/operate/test_backup_faults.py::test_a_token_that_was_revoked_after_the_backup_stays_revoked`, and `tests/farm/machines/test_pools.py::test_a_revoked_machine_joins_again_only_with_a_new_token`.
