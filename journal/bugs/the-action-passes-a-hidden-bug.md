# The GitHub Action passed a new bug that hid behind a common one

**How it showed.** If the base of a pull request failed often, the job passed with the remark that a new bug might hide among the failures that it had not looked at.

**Found by.** Its author, while reading the code for other cases.

**Cause.** It bisected one failure of each entry in the list, and which failures are one bug is a guess. It also took exit status 1 for a full answer, though the fuzzing may have been cut short.

**Fix.** Before it passes, it replays every failure on the base, and bisects each that does not come back there. A complaint of the fuzzer's fails the job too.

**Test.** `test_a_new_bug_that_is_listed_under_one_of_the_base_fails_the_change`.

**Cost.** If the base fails often, the job takes up to twice as long. A flaky failure of the base's that neither the replay nor the bisection can show there fails the job, as one that could not be traced.
