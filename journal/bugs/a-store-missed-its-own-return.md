# A store that had moved away and back stayed shut out on its old disk

**How it showed.** A store moved to another host and back, and then started on its disk from before the first move. It said that another machine had its place, until it was restarted once more.

**Found by.** The project's own earlier notes.

**Cause.** A store takes its identity as it starts. That disk knew of no move, so the store asked nobody, and heard of its later identity only as it ran.

**Fix.** A store that hears of a later move to its own host saves the record, and has its watchdog start it again. To ask the voters at every start would have made each start wait for a quorum.

**Test.** `test_a_store_that_has_moved_away_and_back_rejoins_on_its_disk_from_before`.
