# The fix of a smaller look-alike closed the bug that had been filed and muted

**How it showed.** A bug was filed and muted. Another with the same diagnosis and a smaller result joined its entry, and was fixed. The entry and its issue were closed, and the first bug failed the night as a new one.

**Found by.** An independent check of the nights at 9623d6fa.

**Cause.** A check took an entry's smallest result for the bug itself, and split off any other road that still failed.

**What was tried.** The entry stayed open while the road failed that it had shown at its first note. But then the look-alike's fix was never recorded, so a night with `--fail-on new` passed its return. An independent attempt to break the change suggested that, and a test confirmed it. The change was undone: a missed return is silent, whereas here the first bug fails the night and gets a new issue.

**Fix.** [A check goes by the result that the notes were given to](../facts-and-not-history.md#whose-notes-they-are), and a look-alike that passes is split off.

**Test.** `test_the_fix_of_a_smaller_look_alike_closes_no_bug_that_was_muted_or_filed_before_it_came`, and `test_a_title_hides_neither_the_fix_nor_the_return_of_a_later_look_alike`.
