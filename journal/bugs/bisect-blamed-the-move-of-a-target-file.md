# `bisect` blamed the commit that moved the target file

**How it showed.** Earlier commits ran with today's settings, so the commit that only renamed the file was named. The Action blamed a correct base likewise.

**Found by.** An independent check of `bisect` and the Action.

**Cause.** A commit that lacked the path got a copy of today's file.

**Fix.** It runs with its own target file that has gone since. Unless exactly one has today's name or project, it is passed over: an independent attempt to break a first fix had a deleted demo judged in the controller's place.

**Test.** `test_a_commit_from_before_the_target_file_was_moved_keeps_its_own`.
