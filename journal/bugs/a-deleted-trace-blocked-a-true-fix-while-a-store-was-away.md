# A deleted trace blocked a true fix while a store was away

**How it showed.** On a farm with a retention and one store down, `winnow fixed` called a true fix inconclusive, if any other failure of the bug was past the retention.

**Found by.** An independent check of the operator's tools.

**Cause.** A request for replays asked the blob servers for the trace before it asked the ledger. While one of them is silent, the others cannot say that a blob is gone, so the answer was "try again later". A check passes over a failure only when it is told that the failure was deleted.

**Fix.** The ledger is asked first, as it already was for a download.

**Test.** `tests/farm/records/test_trace_registry.py::test_a_deleted_trace_is_known_to_be_deleted_while_a_store_is_away`.
