# An invariant's command that was only slow was taken to hang

**How it showed.** With a `grace` of 2 s, a command that always succeeds after 1.3 s passed at every settle but the last. There `record` exited with 1, because it "did not end in time".
So did a command that needs 0.2 s of CPU, with a `grace` of 0.6 s, while four busy loops shared its core. In a replay, that counted as a hit.

**Found by.** An independent check of the clients.

**Cause.** A try that began late in a settle got only half of `grace`, and the last settle begins its tries late. The runs on several replicas shared that time.
And `grace` left out the time in which the controller waited for a core, but not that in which the command did.

**Fix.** Each run of a command gets all of `grace`. While the command is awake, the time that it did not get to use is left out. The kernel's own figure for waiting would miss the short processes of a script.

**Test.** `test_each_run_of_a_command_may_take_all_of_grace` and `test_a_command_that_is_short_of_cpu_is_not_taken_to_hang`, in `tests/testbed/test_declared.py`.

The fix at first knew a hung command by its witness, "no answer", so one that printed those very words was not tried again. An independent check of the fix found that. `test_a_command_that_says_no_answer_is_tried_again_like_any_other` shows it.

The test suite then found that only an eighth of `grace` was left out at each look, though on a busy machine the looks are further apart. The rest added up, and a starved command was blamed in 3 of 3 runs on overloaded cores. All of a command's wait since the last look is now left out, and 3 of 3 pass. `test_a_starved_command_is_not_taken_to_hang_though_winnow_seldom_looks` shows it.

The test suite, on one core, showed one more gap. Until its reaper has started it, a command has no process, and so was not awake. That time now counts as a wait too, and so does the time before the look that first finds it asleep or gone. `test_nor_while_its_wrapper_is_still_starting_it` shows it.

**Cost.** A command that hangs is reported up to half of `grace` later, and one that waits for the controller gives it that much longer.
