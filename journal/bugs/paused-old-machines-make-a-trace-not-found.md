# A trace was not found while its only copies were on paused old machines

**How it showed.** Two stores were replaced as a third lost its disk, and both old machines were paused. Some traces got 404, and came back when those went on. The stores called themselves whole meanwhile.

**Found by** an independent attempt to break the fixes for replacing stores.

**Cause.** A successor took an old machine that had been silent for 5 s for one that is gone.

**Fix.** Most machines are replaced because they are gone, so to wait for each would be of no use. But a blob can hide only if three stores are empty at once. A store that starts with an empty disk now notes that there, until it has refilled. If three have such a note, and one of them has an old machine, they answer "unavailable" and are not whole. That ends when an old machine has handed over its blobs, or all are declared erased (`blobs/refill.py`). At first this also held up a new farm in whose files a store had been replaced. Nobody waits if all the other voters are empty too, and began after the replacement.

An independent attempt to break this fix gave the third store an old disk, which no store can notice. The trace was still "unavailable", but `winnow stores` called it `LOST` and advised `--give-up`. It now names the old machines, and gives nothing up until they are declared erased. Nor does an old machine with an unreadable folder end the wait, which has no test.

`configure` also counted only the replacements of one command, so three commands passed its check. It now counts every old machine that is not declared erased, as it did for voters.

**Cost.** After three disks are lost at once, a farm with an old machine needs `--erased` before it is whole. So does a third replacement of stores that hold only blobs.

**Test.** In `tests/farm/storage/blobs/test_membership.py`, `test_no_blob_is_called_absent_while_its_old_machines_are_paused` and the two tests after it. `tests/farm/operate/test_lost_blobs.py::test_no_blob_is_given_up_while_an_old_machine_may_have_it`. `tests/farm/operate/test_slips.py::test_three_commands_in_a_row_do_not_leave_three_old_machines`.
