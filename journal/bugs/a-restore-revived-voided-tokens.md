# A restore to a new farm brought back the tokens that a rotation had voided

**How it showed.** After `--rotate-secrets`, a backup and a restore to a new farm, an intruder's admin token worked again, and the tokens that were made after the rotation did not.

**Found by.** An independent check of the operator's tools.

**Cause.** The rotation was recorded only in `coordinator.json`, and a new farm's file is like that of a farm before its first rotation.

**Fix.** A coordinator revokes in the ledger each token that its rotation has voided, as soon as it has read it. A farm that has had no rotation accepts every token that the ledger has not revoked. [A backup does the same](a-backup-missed-a-fresh-rotation.md), in case no coordinator has started yet.

**Test.** `tests/farm/records/test_tokens.py`

**Cost.** Putting the earlier `rotation` back in `coordinator.json` no longer brings its tokens back.
