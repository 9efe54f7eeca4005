# A night's command that was run again closed a newer build's bug

**How it showed.** A night ran on a correct v1, and a failure of the newer v2 was filed meanwhile. The night's command was killed and run again. It marked the bug as fixed in v1, and `winnow tickets` closed its issue.

**Found by.** An independent check of the nights at 6ab5cabb.

**Cause.** A night records nothing of the bugs that come after its start. But that start was a fact of the process, and the second process began afresh.

**Fix.** The command first looks for its night. If that is open, it records nothing, and does not make its build the current one. If that has ended, the user may have gone back to the build, so it still records that a fixed bug is back, and only then makes the build the current one. It records a fix only if the newest build with the bug was fuzzed before its own, and the bug is older than its night.

**A first fix fell short.** It recorded no fix at all, and always made an ended night's build current. An independent attempt to break it showed two faults. After a rollback and a roll forward on one day, the bug stayed open. And an earlier clean check of the old build became a fix once that build was current again.

A second attempt fuzzed the newer build before the night's, as a branch is before its merge, and so had its later bug closed. Hence the condition on the bug's age.

**Cost.** Any other fix that a repeated command sees counts for its verdict, and is recorded by the next night. The command lists the team's nights once.

**Test.** `test_a_repeated_command_closes_no_bug_of_a_newer_build`, and the five after it.
