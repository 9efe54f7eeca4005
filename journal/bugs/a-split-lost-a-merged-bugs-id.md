# A split that took all of a merged bug's failures lost its id and notes

**How it showed.** Once the merge was undone, that id gave "no such bug", and its ticket was gone.

**Found by.** The test suite.

**Cause.** Ids and notes belong to piles, and the split left that pile empty.

**Fix.** A split names the merged bugs that it empties. Their ids then lead to the new bug for good, which gets their title, ticket and owner.

**Test.** `test_a_merged_bugs_id_outlasts_a_users_split_of_all_its_failures`.
