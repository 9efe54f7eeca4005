# A trace passed on later code where `ptrace` is denied

**How it showed.** A controller read a file of its working tree. After an edit of that file, its trace was a clean miss on a machine where the timekeeper cannot run.

**Found by.** A reading of the known issues, which had no test for it.

**Cause.** Only the files that a replay had opened were compared, and an untraced one lists none.

**Fix.** An untraced replay is taken to have read each file that its recording did, if the machine has it.

**Cost.** There, an edit takes the verdict from a replay that would not have read that file.

**What is left.** If the recording was not traced either, nothing says which files count. To compare the whole working tree would take the verdict from every trace after any commit.

**Test.** `test_a_trace_does_not_pass_on_later_code_where_nothing_can_be_traced`, whose second case is expected to fail.
