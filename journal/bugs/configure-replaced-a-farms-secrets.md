# `winnow configure` replaced a farm's secrets

**How it showed.** `winnow configure --workers` was run on a folder that had all of a farm's files but `store.json`, as a coordinator's machine has. It made a new farm there, replaced the tokens, and deleted `authority.key`. `winnow up` did the same.

**Found by.** An independent check of the operator's tools, by reading. The test then showed it.

**Cause.** A folder was taken for a new one whenever it had no `store.json`.

**Fix.** A new farm is refused in a folder that holds another role's file, or the authority's key. `winnow up` still starts afresh if no node has ever run there.

**Test.** `test_a_farm_that_lacks_its_stores_file_keeps_its_other_secrets`.

**Cost.** After a first `winnow configure` that was killed halfway, its files must be removed by hand.
