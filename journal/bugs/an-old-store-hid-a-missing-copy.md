# In a restored farm, a store of an earlier release hid a missing copy

**How it showed.** A farm had been restored, and one store came back with an empty disk and the previous release. `winnow stores` exited with 0, though every trace that belonged on that store had two copies. Two lost disks then lost one. And `winnow restore` blamed the quorum if the stores all ran that release.

**Found by.** An independent check of the operator's tools.

**Cause.** It came with [the long generations of a restore](a-second-restore-is-in-reach-of-an-old-tombstone.md). The old store skips the names that it cannot read, so it lacked nothing, and the others counted on it for the third copy.

**Fix.** A store now says that it sees such names. One that does not is passed over for those blobs, so the next store makes the third copy. If fewer than three can hold a blob, they are not whole. A restore that old stores refuse says that they must be upgraded.

**Test.** `tests/farm/storage/blobs/test_wholeness.py::test_a_store_of_an_earlier_release_is_passed_over_for_a_restored_blob`

**Cost.** A restored farm in which three stores have gone back to such a release is never whole, so it must be upgraded with `all_at_once`.
