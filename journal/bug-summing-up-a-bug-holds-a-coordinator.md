# Summing up a bug with millions of failures holds a coordinator's loop

This bug **is still open.**

**How it showed.** One summary takes 0.24 s for 100,000 failures, 3.5 s for a million and 12.5 s for 2.5 million. With a million duplicates of one bug, a status took up to 4.9 s. No job was taken over then, but from about two million they should be.

**Found by.** An independent review of `422eb5c`.

**Cause.** Any new failure of a bug makes `triage/sorting.py` sum that bug up anew, when it is next asked for. That is done on the event loop.

**Fix.** None was built. A night no longer asks for a summary after each duplicate, and stops after 100,000 failures, so it takes twenty such nights of one bug. But the pages, the webhook and a night's progress still ask.
A bug's state comes from going through its failures and checks in the order of time, and a late record can change any step of that. A summary that is kept up step by step could so give a wrong state, which is worse than a slow one.

**Test.** `test_one_more_duplicate_costs_no_more_for_a_bug_that_has_thousands`, which is expected to fail.
