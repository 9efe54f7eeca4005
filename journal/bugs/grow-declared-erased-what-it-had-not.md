# `grow` declared machines erased that it had not touched, and could wait for ever for a dead one

**How it showed.** `grow store2 A` was interrupted, and A died. `grow store2 B` then waited for ever. Had A only been away, the command would have declared it erased, though it erases only the server's folder. It did the same if that folder was a link, or its disk was not mounted.

**Found by.** An independent check of the operator's tools at 8211b88c.

**Cause.** The command waited for every store to be whole, the dead one included. It ended by declaring all earlier machines of the store erased, whatever it had found.

**Fix.** A second attempt does not wait first. The command notes whether the server's store was the only earlier one, and declares nothing unless that was so, and it has found that store's files and removed them. Otherwise it asks the operator to say `--erased`. A wait for a silent store names that store, and what to do.

**Test.** `tests/farm/operate/test_growth.py::test_a_move_goes_on_past_a_dead_machine_and_does_not_call_that_erased`, and `test_only_a_disk_that_was_found_and_emptied_counts_as_erased`.

**Cost.** After a mistyped host, the operator has one more command to run. `grow` still cannot see a snapshot of the server, and asks for those to be deleted.
