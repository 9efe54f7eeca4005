# A zone was promised just after the zones had changed

**How it showed.** `winnow stores` could promise a zone in the seconds before any copy had been moved.

**Found by** an independent attempt to break the fixes for replacing stores.

**Cause.** A store reported the new zones together with the result of a comparison under the old ones.

**Fix.** A store is not whole until it has compared its blobs under the zones that it reports.

**Test.** `tests/farm/storage/blobs/test_membership.py::test_a_store_is_not_whole_by_a_comparison_under_earlier_zones`.
