# pytest passed over a broken link such as `bugs-1.x`

**How it showed.** A link to a folder of results led nowhere, and was called `bugs-1.x` or `bugs.old`. The suite passed without them.

**Found by.** Its author, while reading the code for other cases.

**Cause.** Any ending that began with a letter was taken for a file's.

**Fix.** Only the usual endings of files are.

**Test.** `test_pytest_fails_for_a_link_to_nowhere_that_may_have_been_a_folder_of_results`.

**Cost.** A broken link to a file with an unusual ending fails a test, until it is mended or ignored.
