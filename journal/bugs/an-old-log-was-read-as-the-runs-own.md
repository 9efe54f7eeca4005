# A log file from before a run was read as that run's output

**How it showed.** A target named `{here}/log` under `logs`, and its `files` carried a log from an earlier start by hand. The old lines became changes of state in every run, so they could break an invariant, or make a process seem ready.

**Found by.** An independent check of the clients, as a lead that a test then showed to be true.

**Cause.** A log file was read from its start, whoever had written it.

**Fix.** What a log file holds when a run begins is passed over.

**Test.** `test_a_log_that_came_with_the_targets_files_is_no_part_of_the_run` in `tests/testbed/processes/test_log_files.py`.
