# Summing up a bug with millions of failures holds a coordinator's loop

**How it showed.** One summary takes 0.24 s for 100,000 failures, 3.5 s for a million and 12.5 s for 2.5 million. With a million duplicates of one bug, a status took up to 4.9 s. No job was taken over then, but from about two million they should be.

**Found by.** An independent review of `422eb5c`.

**Cause.** Any new failure of a bug made `triage/sorting.py` sum that bug up anew, when it is next asked for. That is done on the event loop.

**Fix.** A bug's state comes from going through its failures and checks in the order of time, and a late record can change any step of that. But a failure with no result changes only the counts, if the bug has an earlier one of the same build that came after every check and merge. Such a failure is now just counted.
So is a result that only repeats an earlier one. Any other failure, and each decision, still has the bug summed up anew. That no longer matters, since [packed duplicates](../duplicates-in-packs.md) are one record for each class and night, however many they are.

**Test.** `test_one_more_failure_costs_no_more_for_a_bug_that_has_thousands`. `test_a_summary_that_is_kept_up_is_the_same_as_one_that_is_made_anew` compares the two ways on random histories.
