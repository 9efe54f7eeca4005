# Starting one new store shut out others whose new machines had never run

**How it showed.** Two replacements and a seventh store were prepared, and the seventh was started while one store was down. Two healthy stores were shut out at once, and the farm refused every upload.

**Found by.** An independent check of the operator's tools at 8211b88c.

**Cause.** A store that was new entered every change of its file in the farm's record.

**Fix.** It enters only its own. A store that is added also brings in any that were added before it, since all records must have one order.

**Test.** `tests/farm/storage/ledger/test_changes_of_stores.py::test_a_new_store_enters_no_change_but_its_own`.

**Cost.** None.
