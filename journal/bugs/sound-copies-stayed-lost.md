# Sound copies stayed LOST after read errors had passed

**How it showed.** Reads of a trace's three copies failed for 15 s. Three minutes later all three files were sound, but the trace could not be fetched, and the manual advised deleting them.

**Found by** an independent check of the stores at 8c64a323.

**Cause.** A store tried once to piece such a blob together, and never looked at its `.damaged` file again.

**Fix.** The scrub takes back a `.damaged` file that reads well. A blob that could not be pieced together is tried again after 20 s, or in a twentieth of the store's time.

**Test.** In `tests/farm/storage/blobs/test_wholeness.py`, `test_a_copy_that_was_put_aside_for_a_passing_error_is_taken_back` and the test after it.
