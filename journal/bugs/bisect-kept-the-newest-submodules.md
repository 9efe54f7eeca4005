# `bisect --good` judged every commit with the newest one's submodules

**How it showed.** A commit moved a submodule to a version that crashes, and the Makefile fetched that submodule only if it was missing. `bisect` said that the bug was already in the sound base, so the GitHub Action passed the pull request.

**Found by.** An independent check of the clients.

**Cause.** One clone served all commits, and neither `git checkout --force` nor `git clean` enters a submodule.

**Fix.** Each commit gets a fresh clone.

**Test.** `tests/fixes/test_histories.py::test_each_commit_is_built_with_its_own_submodules`.

**Cost.** Every file is checked out for each commit, and the build command fetches its submodules each time.
