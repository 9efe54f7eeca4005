# The fix of a smaller look-alike closed the bug that had been filed and muted

**How it showed.** A bug was filed and muted. Another with the same diagnosis and a smaller result joined its entry, and was fixed. The entry and its issue were closed, and the first bug failed the night as a new one.

**Found by.** An independent check of the nights at 9623d6fa.

**Cause.** A check took an entry's smallest result for the bug itself, and split off any other road that still failed.

**Fix.** The road that the entry showed when it got its first title, ticket, owner or mute is its own too. While that fails, the bug is still there.

**Cost.** The look-alike is not marked as fixed until a user splits it off.

**Test.** `test_the_fix_of_a_smaller_look_alike_closes_no_bug_that_was_muted_or_filed_before_it_came`.
