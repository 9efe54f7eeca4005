# A replay that was made in several ways had only the time of one

This bug is mended on your own machine, and **is still open on a farm.**

**How it showed.** If a target file has changed, one replay is [several runs](a-new-target-file-hid-a-bug.md). A variant with a long ending takes up to 10 minutes if idle time cannot be skipped, and a replay was taken to hang after about 15. So a true fix could get no verdict.

**Found by.** An independent review.

**Cause.** The limit was worked out from the trace alone.

**Fix.** `fixed`, `regress`, `bisect` and `replay` give a replay that limit for each of its ways.

**What is left.** On a farm a replay has an hour for all its ways, since no coordinator reads a trace. That is too little for an original that takes over 12 minutes in each of five ways. To give every replay as long as the most ways take would let a worker that hangs hold a check for most of a day. To tell the coordinator the number of ways would change a request that earlier versions read strictly, and was not tried.

**Test.** `test_a_replay_that_is_made_in_two_ways_has_twice_the_time`. `test_a_replay_of_a_quarter_of_an_hour_has_the_time_to_be_made_in_five_ways` is expected to fail.

**Cost.** Such a replay that truly hangs is given up later.
