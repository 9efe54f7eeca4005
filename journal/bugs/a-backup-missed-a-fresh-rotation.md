# A backup that came before any coordinator had started missed a rotation

**How it showed.** After `--rotate-secrets`, the stores were started and backed up. A new farm that was restored from that backup accepted the tokens which the rotation had voided.

**Found by.** Its author, while reading the code for other cases.

**Cause.** Only a running coordinator put a rotation's effect in the ledger.

**Fix.** `winnow backup` does so too, before it copies anything. For that `store.json` has the `rotation` as well.

**Test.** `tests/farm/operate/test_commands.py::test_a_backup_has_a_rotation_that_no_coordinator_has_seen_yet`.

**Cost.** Such a backup writes to the ledger, and fails if it cannot. `store.json` has a new key, which an earlier release refuses.
