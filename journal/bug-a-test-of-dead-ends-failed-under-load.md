# A test of dead ends failed on a busy machine

**How it showed.** With seven farms on three cores, `test_a_store_with_a_dead_end_is_not_whole_until_it_has_caught_up` waited in vain, in 2 of 3 runs, for its two frozen stores to be out of touch. All five were whole.

**Found by.** The test suite.

**Cause.** It was the test's. Its writes and the election that follows them took over 20 s, so the stores did as they should: they started a new epoch, which replaced the frozen servers.

**Fix.** The test waits until each of the two is out of touch or has a new server. What it demands afterwards is unchanged: neither is whole before it has caught up, and nothing is lost when two others die.

**Test.** `tests/farm/launcher/test_dead_ends.py`
