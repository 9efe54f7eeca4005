# A restore went on without the revocations that it could not read

**How it showed.** With no room in `TMPDIR` for the farm's ledger, `restore --replace` logged a warning and replaced that ledger. Every token and key that had been revoked since the backup worked again.

**Found by** reading the code at 9623d6fa.

**Cause.** A ledger that could not be fetched was treated like one that was lost.

**Fix.** The restore stops before it replaces the ledger, unless each store's copy is absent or damaged. An independent attempt to break that found that it still made do with a lagging store's shorter ledger. It now falls back only on an equal copy.

**Cost.** Such a restore must be repeated. Stores whose ledgers were overwritten as they ran take some seconds to say so. That stopped three restores of four, so a restore now waits for them.

**If every copy is lost,** the later revocations are lost too. A restore now [trusts no credential of a backup](../only-the-present-ledger-confirms.md).

**Test.** The last two cases of `test_a_token_that_was_revoked_after_the_backup_stays_revoked`. Also `test_a_restore_does_not_make_do_with_the_revocations_of_a_store_that_lags`.
