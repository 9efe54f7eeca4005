# A restore went on without the revocations that it could not read

**How it showed.** With no room in `TMPDIR` for the farm's ledger, `restore --replace` logged a warning and replaced that ledger. Every token and key that had been revoked since the backup worked again.

**Found by** reading the code at 9623d6fa.

**Cause.** A ledger that could not be fetched was treated like one that was lost.

**Fix.** The restore stops before it replaces the ledger, unless each store's copy is absent or damaged.

**Cost.** Such a restore must be repeated. A farm whose six ledgers were overwritten or cut short as it ran was still restored at the first try.

**Still open.** If every copy is lost, the later revocations are lost like all other writes since the backup. No fix is possible, since no other disk has them. To void all tokens and keys at each restore would lock the operator out too.

**Test.** The second case of `test_a_token_that_was_revoked_after_the_backup_stays_revoked`. The third is expected to fail.
