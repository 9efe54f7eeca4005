# A violation with no verdict left no trace

**How it showed.** A controller sent metrics to a collector outside the run, and crashed. `fuzz -o` rightly gave no verdict, but wrote no trace, and its JSON had no `outcome`.

**Found by.** An independent check of single runs at 8c64a323.

**Cause.** The doubt was raised as an error, and an error abandoned the trace unless a worker had asked for it. The same went for a damaged build, a flood, an internal error and Ctrl-C, if they came after the violation.

**Fix.** `open_run` completes the trace of every recording that has seen a violation, however it ends. The trace holds the violation, and the doubt as its `trouble`, so `show` gives the same outcome as the run did.

**Test.** `test_a_violation_with_no_verdict_keeps_its_trace_and_its_doubt`, `test_a_violation_on_a_damaged_build_keeps_its_trace` and `test_an_error_after_the_violation_loses_no_trace` in `tests/testbed/test_failing_traces.py`.
