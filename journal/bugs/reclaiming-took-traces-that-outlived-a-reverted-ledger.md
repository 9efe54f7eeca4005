# `--reclaim` took traces from a bucket after the server was put back to a snapshot

**How it showed.** A one-server farm with a bucket lost its disk, and got the last night's snapshot. Two runs of `backup --reclaim`, a day apart, then deleted 5 of 5 traces that had been acknowledged since the snapshot. Only the backup had them.

**Found by.** An independent check of the change that let `--reclaim` work on buckets, before that was released.

**Cause.** The inventory is made when a ledger begins or is restored. A ledger whose every copy is reverted shows no sign of it, so the traces that it had forgotten looked like junk.

**Fix.** `--reclaim` refuses a farm with a bucket again. [The options](../deleting-only-on-proof.md#why-nothing-is-reclaimed-from-a-bucket).

**Test.** `tests/farm/operate/test_reclaim.py`.

**Cost.** Junk in a bucket stays until a backup is restored to a new prefix.
