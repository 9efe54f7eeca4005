# Two builds of an allowed size did not fit in one trace

**How it showed.** With 35 MiB of `files`, `replay --target` said to record a shorter run.

**Found by.** An independent review of the code at 8c64a323.

**Cause.** A target's files and its judge's share a block, which held 64 MiB.

**Fix.** That block may hold 256 MiB.

**Cost.** Earlier releases cannot open such a trace.

**Test.** `test_a_target_and_its_judge_fit_in_one_trace_though_each_has_many_bytes`.
