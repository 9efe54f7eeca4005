# An old tombstone deleted a trace that had just been saved again

**How it showed.** A retention deleted a trace, it was submitted again and backed up, and three disks were lost. The restore exited with 0, and within seconds the stores had deleted the trace, whose job was open. A new submission could go the same way once a restore had taken the ledger back past a deletion.

**Found by.** An independent review of `422eb5c`.

**Cause.** A put learns of a tombstone only from the three stores that it writes to. If they had lost or missed it, any other store's tombstone then made them drop their copies.

**Fix.** A store follows another's tombstone only if its own copy is older than every tombstone for it. How the two are dated is told in [a later entry](a-copied-tombstone-looked-new.md). A newer copy is renamed to the next generation, as it would have been named if the put had met the tombstone. A restore also saves each trace under [a generation of its own](a-second-restore-is-in-reach-of-an-old-tombstone.md). To copy every tombstone to more stores was considered: it leaves the gap open while a disk refills, and tombstones would never expire.

**Test.** `tests/farm/storage/blobs/test_wholeness.py::test_a_tombstone_that_a_put_did_not_meet_does_not_delete_what_was_acknowledged`, and `test_a_restored_trace_is_not_deleted_by_the_tombstone_of_its_earlier_life` among the tests of backups.

**Cost.** Where the ages are in doubt, as on a disk that was copied without its files' dates, a deleted blob comes back and wastes room.
