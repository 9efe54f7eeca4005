# Stores counted as whole though every copy of one of their blobs was damaged

**How it showed.** `winnow stores` printed `LOST` and exited with 0, so no script would ever have noticed.

**Found by.** The project's own earlier notes.

**Cause.** It was made a warning on purpose, so that a rolling restart could go on.

**Fix.** It is a reason not to be whole, and so is a damaged copy that is still being pieced together. To submit the trace again, or to delete its `.damaged` files, ends it.

**Test.** `tests/farm/storage/blobs/test_wholeness.py::test_a_store_is_not_whole_while_every_copy_of_a_blob_is_damaged`.

**Cost.** The playbook's rolling upgrade waits until the operator has done one of the two.
