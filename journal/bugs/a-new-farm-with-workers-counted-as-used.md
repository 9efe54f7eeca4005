# A new farm with workers counted as used

**Found by** an independent check of the operator's tools, at 6ab5cabb.

**How it showed.** `winnow restore` refused a farm that had been sent nothing, once its workers had run for some seconds. So an operator learnt to give `--replace`, which guards real data.

**Cause.** Any write counted as use, and coordinators list their workers in the ledger by themselves.

**Fix.** A farm is unused if every one of its writes is the roster's. If that cannot be read, it is still refused.

**Test.** `test_a_farm_that_has_only_listed_its_workers_is_unused` in `tests/farm/operate/test_backup_faults.py`.
