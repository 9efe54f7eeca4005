# After a restore, the retention deleted a trace that had just been submitted again

**How it showed.** A trace was submitted, the farm was backed up, and the trace was submitted again. After `winnow restore --replace`, the first sweep deleted it, although the guide says that traces which were submitted since the backup stay on the disks.

**Found by.** An independent check of the operator's tools.

**Cause.** A trace's age comes from the ledger, and a restored ledger knows only of the first submission. Nor does it know which old traces later jobs and bugs came to need, so undoing the restore would not have brought them back. `winnow stores --go-on` can forget the same writes.

**Fix.** Both commands make a decree, whose number is the farm's time. Every trace now counts as submitted at the latest decree. No format has changed.

**Test.** `tests/farm/operate/test_backup_faults.py::test_a_restored_ledger_does_not_take_a_fresh_trace_for_an_old_one`.

**Cost.** For one retention period after a restore or a `--go-on`, nothing is deleted, so traces may take up to twice their usual room.
