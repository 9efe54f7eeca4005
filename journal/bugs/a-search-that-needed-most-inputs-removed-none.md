# A search spent its whole budget and removed nothing, if most of the inputs were needed

**How it showed.** A crash that always came needed 46 of a trace's 66 inputs. After 5,000 replays the result still had all 66. It was truly certified, and said that the budget had run out. `python -m chaos --flood` failed for it.

**Found by.** An independent check of the running farm.

**Cause.** The estimate of which inputs are needed expects few. It blamed every miss on a handful, and went on leaving out a dozen of the others at a time, which always missed.
At `422eb5c` that passed after some 700 replays. Since `68a4e71` a miss is not weighed at all if earlier ones have already put enough blame on one of its inputs, so the estimate learnt nothing more.
To weigh those misses again was not enough: such a search still took 1,000 to 1,500 replays.

**Fix.** A cut is halved for every two dozen misses since a new trace last hit, or more misses for a flaky bug. So a search comes down to single inputs, whatever the estimate says.

**Test.** `test_a_bug_that_needs_most_of_its_inputs_still_sheds_the_others` in `tests/minimize/test_search.py`. The row "46 of 66" of `python -m bench.minimizing.simulated` takes about 800 replays, and is always exact.
