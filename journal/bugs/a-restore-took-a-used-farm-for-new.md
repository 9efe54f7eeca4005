# `winnow restore` replaced a farm that was in use, without `--replace`

**How it showed.** Against stores that still ran 422eb5c it exited with 0, and acknowledged jobs were gone. The old ledger was only set aside. The same would have happened while the stores were checking a large ledger.

**Found by.** An independent check of the operator's tools.

**Cause.** A store whose report had no head counted as empty.

**Fix.** Without `--replace`, each of the five stores must show an empty ledger. Three would not do, since they may be the three whose disks were replaced. No restore or `--go-on` touches stores of a release that cannot work with this one.

**Test.** `tests/farm/operate/test_backup_faults.py::test_a_restore_does_not_take_a_farm_that_does_not_show_its_ledger_for_unused`, and `test_a_farm_is_not_taken_for_unused_while_the_stores_with_its_jobs_are_away`.

**Cost.** A restore to stores of which one is away or has a damaged ledger now needs `--replace`.
