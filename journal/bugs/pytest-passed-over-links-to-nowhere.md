# The pytest plugin passed over results that were links to nowhere

**How it showed.** The results of `winnow fuzz --keep-going` are links, which `cp -r` copied into a suite. The suite then passed on the build that had the bug.

**Found by.** An independent check of the clients.

**Cause.** pytest skips a broken link when it lists a folder, so the plugin never saw it.

**Fix.** The plugin adds such results and scenarios to each folder's tests, where they fail and say why. A broken link that may have led to a whole folder fails too, unless pytest would not look into a folder of that name, or the name ends like a file's, as in `.txt`.

**Test.** `tests/test_api.py::test_pytest_fails_for_a_result_that_is_a_link_to_nowhere`, and the test after it.

**Cost.** In a project that names a `winnow_target`, a broken link that never held results fails the suite until it is removed or ignored.
