# `bisect --good` and the Action judged every commit by today's target file

**How it showed.** The Action passed a change's new crash as "a bug that the base has too", although it had `make` as its `build-command`, and `bisect` said that the oldest commit had the bug. Built by hand, the base reproduced it in 0 of 3 replays. In one case `make` wrote the target file from a template. In the other its path led through a tracked link, which the change had moved.

**Found by.** An independent check.

**Cause.** Both took from today's working tree what each commit has its own version of. A commit without the target file got today's before its build, so `make` found it up to date. Links in its path were resolved once, in the working tree. And a bundle outside the clone raised no doubt if there was any build command.

**Fix.** Each commit is first built as it is, and its own links lead to its target file. Today's links count only if the commit's own do not lead to a place in the clone. If there is still no such file, the commit is built again in a fresh clone with today's, which is dated so that `make` would make it anew. A bundle or a file in today's working tree that the build command has left untouched now raises the doubt too, unless that command is `true`.

**Test.** `tests/fixes/test_commits.py`, from `test_each_commit_has_the_target_file_that_its_own_build_makes` on, and `test_the_base_is_judged_by_its_own_links`.

**Cost.** A commit that neither has the target file nor makes it is built twice.
