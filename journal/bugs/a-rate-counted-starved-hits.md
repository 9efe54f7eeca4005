# A result's rate counted starved replays that hit, and not those that missed

**How it showed.** By reading. Every third replay of a measurement shares its core with a busy loop, and so is the likeliest to be starved.

**Found by.** Its author, while reading the code for other cases.

**Cause.** A starved miss is inconclusive. A starved hit was kept out of a batch, but not out of the stated rates.

**Fix.** Neither rate counts a starved replay.

**Test.** `test_a_stated_rate_leaves_out_starved_hits_as_it_does_starved_misses` in `tests/minimize/test_outages.py`.
