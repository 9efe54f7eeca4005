# A search made a brief fault last

**How it showed.** A channel was down for 0.1 s, and a buggy build never cancelled its alarm. The result was the `channel-down` alone, under which the correct build rightly raises that alarm. A `disk-full` lost its `disk-free` in the same way.

**Found by.** An independent check of the search at 8211b88c.

**Cause.** The fuzzer had two conditions for ending a fault within its burst, and the search only one of them, which it applied only at the end of a run.

**Fix.** Both use `may_last`, and a replay is held to it [at every settle](../one-rule-for-a-fair-test.md). The same mistake was mended in four more places. A remedy draws such a fault out to a third of `grace` at most. So does a later round. A variation of a fix's check does not count a complaint that comes while it has lasted longer. And if a crash cut the recording short before the recovery, every plan gets that input.

**Test.** `tests/replay/test_demands.py`, and the `return` and `disk` cases of `tests/bench/test_fair_hits.py`.

**Cost.** A result keeps one more input. The check of a fix no longer sees a crash that has only moved to later in such an outage, once that is beyond both the result's own length and a third of `grace`. A correct controller may do just that.
