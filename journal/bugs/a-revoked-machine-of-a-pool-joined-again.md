# A revoked machine of a pool joined again

**How it showed.** A machine that came back without its key, as one with no `--dir` does, got a working key with its old token in four cases. It had been revoked by its identity; its host's name had 32 characters or more; it asked another coordinator within 5 s; or a coordinator's fast clock had dated its key.

**Found by** reading the code, after an independent attempt to break [the earlier fix](a-restore-or-a-restart-undid-a-revocation.md) had left the first case as a lead.

**Cause.** Joining looked only for the revocation of a short host's name, in a list that was up to 5 s old, and keys and revocations were dated by different clocks.

**Fix.** Joining reads the list afresh, and dates the key by the farm's time from before that read. A token gives no new key to a host once any key that it gave to that host is revoked. Nor does any older token, which an independent attempt to break this fix had used. A long name ends in a hash of the whole, so it can be revoked like any other.

A token from `coordinator.json` cannot take a revoked host back. That is meant, since the machine may have joined with that very token.

**Cost.** One read of the ledger for each machine that joins, and none joins without a quorum. A machine with a long name gets a new identity at its next start.

**Test.** In `tests/farm/machines/test_pools.py`, `test_a_machine_that_has_thrown_its_revoked_key_away_gets_no_other` and the three tests after it.
