# A log that was emptied and filled again lost its first lines

**How it showed.** A controller emptied its log file at each start. After a restart, the line that broke an invariant was never seen, and `record` exited with 0. A sound one's `ready` line was never seen again, so it got no verdict.

**Found by.** An independent check of the clients.

**Cause.** An emptied file was noticed only if it was found shorter than before. One that had been filled again by then was read from the old offset.

**Fix.** The new text may be the very same as the old, so no comparison can tell. Winnow now keeps a private mapping of the file's first byte, which Linux discards when the file is emptied.
On a file system that cannot map files, the size must still do.

**Test.** `tests/testbed/processes/test_log_files.py::test_a_log_that_is_emptied_and_filled_between_two_looks_is_read_anew`.

**Cost.** Two more system calls for each look at a log file.
