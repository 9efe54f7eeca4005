# Merging an open bug into a fixed one closed both of their issues

**How it showed.** The open bug's issue was closed as a duplicate. The other stayed closed as fixed, although the merged bug was open.

**Found by.** An independent check of the clients.

**Cause.** An issue was reopened only if its bug had failed since the closing, and the open bug's failures were older than that.

**Fix.** An issue that Winnow closed as fixed is reopened once its bug is no longer fixed, for whatever reason.

**Test.** `test_merging_an_open_bug_into_a_fixed_one_leaves_an_issue_open`.
