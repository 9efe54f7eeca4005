# A copy that could not be opened counted as sound for ever, and its store said that it was whole

**How it showed.** An independent check flipped one bit in the inode of a blob's file, on ext4. `winnow stores` called all five stores whole, no third copy was made, and the loss of the two other holders lost the trace.

**Found by.** An independent review of `422eb5c`.

**Cause.** Only EIO was taken for damage, and ext4 answers EBADMSG. The scrub swallowed every other error, skipped the rest of that folder, and counted the round as a pass.

**Fix.** Every error counts against a copy, except the three that are about the process (out of descriptors or of memory). A copy that cannot be put aside, and a folder whose check did not finish, are *unusable*: they leave the store's listing, the next store in the blob's order makes the third copy, and the store is not whole and names them. They are checked again every few seconds, so an error that passes costs no more than that.

**Test.** `tests/farm/storage/blobs/test_damaged_file_system.py::test_a_farm_that_calls_itself_whole_can_lose_two_machines`, and in `test_wholeness.py` the tests of a scrub that meets an error and of a name that cannot be opened.
