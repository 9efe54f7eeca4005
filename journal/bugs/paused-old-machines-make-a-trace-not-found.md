# A trace is not found while its only copies are on paused old machines

**How it showed.** Two stores were replaced as a third lost its disk, and both old machines were paused. Some traces got 404, and came back when those went on.

**Found by** an independent attempt to break the fixes for replacing stores.

**Cause.** A successor takes an old machine that has been silent for 5 s for one that is gone.

**Fix.** None. Most machines are replaced because they are gone, and to wait for the operator's word would keep the farm from saying of any blob that it is absent.

**Test.** `tests/farm/storage/blobs/test_membership.py::test_no_blob_is_called_absent_while_its_old_machines_are_paused`, which is expected to fail.
