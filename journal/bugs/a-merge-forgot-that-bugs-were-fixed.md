# A merge forgot that its bugs were fixed, so `regress` stopped replaying them

**How it showed.** Two fixed bugs were merged. The merged bug had no fix, and undoing the merge did not bring it back.

**Found by.** An independent review of `422eb5c`.

**Cause.** A merge cleared the checks, since a check of one bug says nothing of the other.

**Fix.** The checks are kept for each part. A merged bug is fixed if every part was fixed at the merge, and undoing the merge gives each its own checks back.

**Test.** `tests/farm/triage/test_states_through_the_api.py::test_two_fixed_bugs_that_are_merged_are_still_replayed_by_regress`, and the last tests of `tests/farm/triage/test_states.py`.
