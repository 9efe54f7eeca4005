# A test of the fuzzer failed by chance

**How it showed.** `test_a_sound_controller_that_never_probes_is_not_blamed` failed 2 times in 82. Once no host had moved, and once only 38 of 138 holds had caught a message, where a third must.

**Found by.** An independent review of `422eb5c`.

**Cause.** The test was wrong. It took a seed to fix a run, but the fuzzer chooses by what the controller does, and so by timing. It asked of one run what is true of the fuzzer's runs as a whole. Usually two holds in three catch something.

**Fix.** It makes three runs, and up to five if a kind of fault has not come yet. Each must be clean, which asks more than before. The kinds, and the same share of a third, are counted over all of them.

**Test.** That one, in `tests/fuzz/test_campaign.py`.
