# A JUnit path in a missing folder cost the command its verdict

**How it showed.** `winnow night --junit reports/night.xml` ran all night, and then exited with 2 and no verdict, since `reports/` was missing. So did `fixed` and `regress`.

**Found by.** An independent check of the nights at 6ab5cabb.

**Cause.** The path was first looked at after the work, and before the verdict was printed.

**Fix.** All three make the folder and check the path before they begin. If the file still cannot be saved, they say so, and give their verdict and its exit status.

**Test.** `test_a_junit_file_that_cannot_be_saved_does_not_end_the_command`, and the one after it.
