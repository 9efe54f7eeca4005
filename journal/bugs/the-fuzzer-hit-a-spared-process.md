# The fuzzer hit a process that was spared

**How it showed.** A process that was spared `channel-reset` and `channel-slow` got 70 of them in four runs.

**Found by.** An independent check of the testbed at 8c64a323.

**Cause.** Faults that name a switch, and jumps of the clock, were drawn without a look at `spared`.

**Fix.** Every drawn fault is held to the rule in `trace/scenarios/fairness.py`.

**Test.** `test_the_fuzzer_has_no_use_for_a_kind_that_the_only_process_is_spared` in `tests/trace/scenarios/test_fairness.py`.

**Cost.** A seed gives other inputs for such a target.
