# `winnow tickets` filed an issue for an unsorted entry that was named

**How it showed.** It was given a job whose search was still open. It filed an issue, and could not link it. The bug got a second issue once it had a result.

**Found by.** An independent check of the nights at 6ab5cabb.

**Cause.** Any entry that was named was filed, though an unsorted one takes no ticket.

**Fix.** Such a name is refused with status 2, before anything is filed.

**Test.** `test_an_unsorted_entry_gets_no_issue_though_it_is_named`.
