# Every command seemed to succeed if Winnow's caller ignored its children

**How it showed.** A program that ignores `SIGCHLD` called `api.minimize` on a file that was no trace, and got back an older result that lay at `out`. Started by such a program, `winnow bisect` took a commit that did not build for one that did, named a culprit, and exited with 0.

**Found by.** An independent check of the clients, as a lead that a test then showed to be true.

**Cause.** While that signal is ignored, the kernel keeps no exit status, and Python then reports 0. The setting is inherited.

**Fix.** The `winnow` command puts the signal back as it starts. `api.minimize` must leave its caller's signals alone, so it goes by the search's answer in JSON.

**Test.** `test_an_older_result_is_not_returned_to_a_caller_that_ignores_its_children` in `tests/test_api.py`, and `test_a_failed_build_is_noticed_though_winnows_parent_ignores_its_children` in `tests/fixes/test_commits.py`.
