# `verify` accepted a result that disagreed with itself

**How it showed.** An independent check made a result with four untouched logs of another link's failure, and one whose plan failed link 1-4 while its story and all its logs said 1-2.
Both verified. So did a certificate that listed misses as replaced, and one with a rate of 2,000 of 1,000.

**Found by.** An independent review of `422eb5c`.

**Cause.** The check knew a log's inputs only by their numbers, and never read the plan, which is what `replay`, `export` and `fixed` use.

**Fix.** The inputs that went in must be the start of the log's own plan, line for line, apart from which replica held which role. That plan must have only the subsequence's inputs,
with its rewrites, and all five logs must have the same plan. A replaced replay must be inconclusive, in its log too, and a rate must be possible. A farm's audit of a single log makes the same checks.

**Test.** `tests/minimize/test_verify_finds_what_disagrees.py`. `test_earlier_results.py` is unchanged.
