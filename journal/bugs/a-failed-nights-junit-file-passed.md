# The JUnit file of a failed night was all green

**Found by** an independent check of nights at 8c64a323. The failure got its result before the command wrote the file.

**Cause.** The file had a case for each bug of the present list, whose ids the stored verdict did not know.

**Fix.** Each alarm of the verdict has a failing case. A bug that was listed only after the end has no passing one.

**Test.** `test_the_junit_file_of_a_failed_night_fails_though_its_failure_was_sorted_since`.
