# A failure was listed under another bug, with no word of doubt

**How it showed.** About one search in seven on two bugs with one witness slips from the recorded bug to the other. Its result said so, but the list filed it under the other bug, and `winnow night` printed no doubt.
To mute or fix that other bug then silenced both. A bug that had been seen once was filed under a simpler known one, and crashes with one error and no stack were one entry if any change to the wiring led to each.
An independent check also showed that two complaints of one invariant of the user's own were one bug.

**Found by.** The project's own earlier notes. An independent review of `422eb5c`.

**Cause.** The list was tuned to be short, so each of these guesses went towards merging. The group of a failure kept the words of its witness only for a crash.

**Fix.** A result in doubt gets a pattern of its own, which also holds the recorded mistake, and its entry says that it is in doubt, on the pages too. The rule for lone results is gone. A crash with no stack is listed by its inputs too, and takes two results to file a duplicate.
Complaints were already part of a pattern, and are now part of the group. Patterns are kept in the jobs' records, so listed bugs keep their ids.

A slip that nothing in the trace gives away cannot be listed apart at once. But a fix tells: when a bug is found fixed, the originals of all its failures are replayed on that build, and those that still fail become a bug of their own, which is noted as still there. If only such roads had failed, the old bug is not noted as seen in that build, since no later check of it could then close it.
A trace that the retention has deleted is counted and named there, where it used to stop the command.

**Test.** `test_a_failure_whose_search_slipped_to_a_known_bug_is_listed_apart_and_in_doubt`, `test_a_bug_that_was_seen_once_is_listed_though_it_looks_like_a_known_one` (which replaces the test of the rule that is gone),
`test_crashes_with_one_error_and_no_stack_are_one_bug_only_after_the_same_inputs`, `test_one_result_does_not_file_the_crashes_that_show_no_stack`, `test_the_list_of_bugs_says_which_are_in_doubt`, and `tests/cli/farm/test_hidden_bugs.py`.

**Cost.** More bugs are listed twice: up to one result in twenty for a needless input, and one for each needless doubt. A fix costs two more replays for each minimized failure of the bug.
