# A test of dead ends failed on a busy machine

**How it showed.** With seven farms on three cores, `test_a_store_with_a_dead_end_is_not_whole_until_it_has_caught_up` waited in vain, in 2 of 3 runs, for its two frozen stores to be out of touch. All five were whole.

**Found by.** The test suite.

**Cause.** It was the test's. Its writes and the election that follows them took over 20 s, so the stores did as they should: they started a new epoch, which replaced the frozen servers.

**Fix.** If either of the two servers has been replaced by the time the split is complete, the split is made again on new stores. So all three tests begin with both dead ends in place. Their limits and their workload are unchanged, and a failure is never tried again. A first fix let the test go on with replaced servers, and an independent check found that it then passed with nothing to test.

**Test.** `tests/farm/storage/ledger/test_dead_ends.py`
