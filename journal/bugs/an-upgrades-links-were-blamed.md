# An upgrade's links were blamed on a build, and excused another's crash

**How it showed.** A correct controller that clears `./cache` at each start crashed after an upgrade, since that folder had become a link. And a true crash of an old replica got no verdict, since an upgraded one had saved its own state by a rename. 8c64a323 had both right.

**Found by.** An independent check of the testbed at 9623d6fa.

**Cause.** [Each build's `{here}` has links to what the other has made](an-upgrades-two-working-folders.md). Any link that had been replaced counted against every process of the other build.

**Fix.** If one input upgrades all processes, as with a single replica, the files themselves move. Otherwise Winnow does not know whose each file is, so a crash gets no verdict if the end of its log complains of a link. A replaced or removed link excuses a crash only if the file behind it has been opened since.

**What failed.** An independent attempt to break that fix lost true crashes to "writeLoop" and "not a direct neighbour", so only whole words count.

**Cost.** A replica that watches a replaced file only by `stat` is blamed again, as at 8c64a323. A sole replica that dies of the link at a moved folder's old absolute path gets no verdict.

**Still open.** With several replicas, such a controller gets no verdict, and is blamed if it does not say why it died: `test_a_replica_that_dies_in_silence_of_one_of_winnows_links_is_not_blamed`.

**Test.** `test_a_sole_replica_finds_its_own_files_and_no_links_after_an_upgrade` and the two after it. In `test_no_build_is_blamed_once_a_rename_has_given_each_its_own_file`, the process now reads the stale file before it dies, since a crash that has nothing to do with that file must count.
