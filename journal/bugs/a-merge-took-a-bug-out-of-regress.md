# A merge with an open entry took a fixed bug out of `regress`

**How it showed.** A bug had come back in v3, and `regress` and `night --fail-on new` exited with 1. Another entry of v3 was merged into it. Both then exited with 0 on the same build.

**Found by.** An independent check of the clients.

**Cause.** A merged bug had a fix only if every part was fixed, and `regress` replays the bugs that have one. [The earlier mend](a-merge-forgot-that-bugs-were-fixed.md) covered only that case.

**Fix.** A merged bug keeps the fix of any part. It is `came-back` if a failure of any part undoes that fix, and is still `fixed` only if all the parts were.

**Test.** `test_a_bug_that_is_merged_with_an_entry_of_a_later_build_has_come_back`. The test of merged states had demanded that such a bug has no `fixed_build`, and now demands the part's.

**Cost.** An open bug can have a `fixed_build`. `regress` then replays all of it, and fails a build that has its unfixed part.
