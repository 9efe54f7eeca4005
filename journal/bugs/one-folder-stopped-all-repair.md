# One folder that one store could not list stopped repair on every store

**How it showed.** With one damaged folder on one store, a wiped store had fetched nothing after 45 s, and the others went on saying that they were whole.

**Found by.** An independent review of `422eb5c`.

**Cause.** One failed listing ended the whole pass of whoever had asked for it, and a pass that failed left the figures of the last good one standing.

**Fix.** A store lists what it can, and says which folders it cannot use. A store that gives no listing at all counts as silent for that pass. A store whose own pass fails is not whole. An error in dropping or mending one copy no longer ends the pass.

**Test.** `test_one_stores_damaged_folder_does_not_stop_the_repair_of_all_the_others` in `tests/farm/storage/blobs/test_damaged_file_system.py`; in `test_wholeness.py`, `test_a_wiped_store_refills_though_another_cannot_list_one_of_its_folders` and the two tests after it.
