# `winnow backup` could destroy the only backup, and exit with 0

**How it showed.** A scheduled backup of a farm whose five disks had just been replaced put an empty ledger in the place of the saved one. And on a disk with room for one more ledger but not for two, it left one that a restore called damaged.

**Found by.** An independent review of `422eb5c`.

**Cause.** The ledger's file was replaced without a look at it. SQLite says nothing when it cannot empty its journal as it closes, and the main file alone was moved.

**Fix.** The new copy must hold every append of the earlier one, or one that supersedes it; otherwise nothing is changed. That also tells another farm from this one, however long its ledger is. The new file is synced and read back before it is moved. A damaged earlier ledger is kept under another name, and two backups to one folder cannot run at once.

**Test.** In `tests/farm/operate/test_backup_faults.py`: `test_a_backup_of_an_empty_farm_does_not_destroy_the_backup_that_was_to_refill_it`, `test_a_backup_to_a_nearly_full_disk_leaves_a_ledger_that_can_be_restored` and `test_only_a_ledger_that_follows_from_the_saved_one_replaces_it`.

**Cost.** After a farm has lost writes on purpose, its backups need a new folder.
