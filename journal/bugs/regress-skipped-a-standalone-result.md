# `regress FOLDER` skipped a standalone result

**How it showed.** It exited with 0 though the bug of a standalone file, whose name did not end in `.trace`, was back.

**Found by.** An independent review of the design at 8c64a323.

**Cause.** `is_trace_file` knew one of the two magic numbers.

**Fix.** It knows both.

**Test.** `test_regress_finds_a_standalone_result_under_any_name`.
