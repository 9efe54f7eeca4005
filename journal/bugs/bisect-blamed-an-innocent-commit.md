# `bisect --good` blamed an innocent commit

**How it showed.** It named a commit that only added an empty file, and exited with 0, when the good tag was on a release branch with a hotfix, and when a merge had lost a fix.
It also judged sound commits bad, if a later commit had left a file in an ignored folder.

**Found by.** An independent review of `422eb5c`.

**Cause.** The commit that was put in front of the suspects was not the parent of the first of them, so the step from good to bad was no step in the history.
And ignored files stayed in the clone, to keep builds quick.

**Fix.** Every list of commits begins with the true parent of its first. If a merged branch had the bug from its start, the merge is named. Each commit is built in a clean folder.

**Test.** The first three tests of `tests/fixes/test_histories.py`.

**Cost.** Each commit that is tried is built from nothing. A compiler's cache outside the repository wins that back.
