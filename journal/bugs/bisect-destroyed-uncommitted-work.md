# `bisect --good` destroyed uncommitted work when git had started it

**How it showed.** Run from a git alias or a hook in a submodule, it overwrote edits, deleted untracked files and detached HEAD. In a linked work tree, or with
`GIT_INDEX_FILE` set, it lost what was staged.

**Found by.** An independent review of `422eb5c`.

**Cause.** git hands `GIT_DIR` and its kin to what it starts. Winnow passed them on, so `git checkout --force` and `git clean` acted on the user's repository and not on the clone.

**Fix.** Before it clones, the command takes all that `git rev-parse --local-env-vars` lists out of its own environment, except git's settings. That also covers the
build command, and a target's `install` and `prepare`.

**Test.** The last three tests of `tests/fixes/test_histories.py`.
