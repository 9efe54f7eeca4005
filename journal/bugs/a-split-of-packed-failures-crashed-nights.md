# After a split of packed failures, `winnow night` crashed

**Found by** an independent check of nights at 8c64a323. It exited with 70.

**Cause.** The new bug's best job only stood for packed traces, and had none of its own.

**Fix.** Such a split is refused. A bug that an earlier one has made is replayed by one of its packed traces.

**Test.** `test_a_row_of_packed_failures_cannot_be_split_off`.
