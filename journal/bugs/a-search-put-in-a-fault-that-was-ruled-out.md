# A search put in a fault that the target rules out

**How it showed.** A pause was rewritten to a crash, which had the weight 0. The result failed on the correct build.

**Found by.** An independent check of the search at 8c64a323.

**Cause.** The fuzzer and the stronger faults each had a rule of their own, and the simpler faults had none.

**Fix.** `trace/scenarios/fairness.py` has the one rule. The fuzzer, both kinds of rewrite and the judging of each shortened trace ask it.

**Test.** `test_a_cut_counts_no_violation_under_more_than_the_target_or_the_recording_allows` in `tests/trace/scenarios/test_fairness.py`.

**Cost.** Such a result keeps the less simple fault.
