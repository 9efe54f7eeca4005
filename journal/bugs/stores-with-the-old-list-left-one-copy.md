# Two stores that came back empty while a store was being added left a trace with one copy

**How it showed.** A trace had its copies on a new sixth store and on two others. Those two came back with empty disks and the old `store.json`. Two minutes later the trace still had one copy.

**Found by.** An independent check of the operator's tools, by reading. A test then showed it.

**Cause.** The two did not know the sixth store, so they saw no copy to fetch, and nothing that they lacked. The other stores left the work to them, since they came first in the trace's order.

**Fix.** Each store says how many stores it knows. One that knows none of a blob's holders is passed over, so the next stores fetch the blob, and it then gets it from them. And a store that has started or found damage is not whole while another knows more stores than it does. One that has been running all along stays whole, so that the rolling restart can go on.

**Test.** `tests/farm/storage/blobs/test_wholeness.py::test_stores_that_come_back_empty_and_know_of_no_sixth_get_what_only_that_has`, and the test after it.

**Cost.** A blob server's answer to `stock` has two more fields. A store that restarts with the old file holds up `winnow stores` until it gets the new one, even if it has lost nothing.
