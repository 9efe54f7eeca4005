# An upgrade's two working folders gave wrong verdicts

**How it showed.** A correct build was blamed for a link that dangled once an old replica had removed its socket, for a log that was read twice, and for missing a file that an input had written. A buggy one passed, since it ran the program that the old build's `prepare` had compiled.

**Found by.** An independent check of upgrades and invariants at 3cb07e16.

**Cause.** Each build has its own `{here}`, and [an earlier fix](an-upgrade-lost-what-prepare-had-made.md) only linked the old one's files into the new one's.

**Fix.** Builds with equal `files` share one folder. Otherwise links go both ways, and go with their files. A crash gets no verdict if its log calls a file missing that only the other folder has. A log is read on by the same reader. A failure gets no verdict if an input has written a file that the old build could not see in time, and a run does not pass if `prepare` has made a program. To mount each build's files into one folder was rejected: `sed -i` then fails, and namespaces may be denied.

**What failed.** An independent attempt to break that fix wrote a shared file by renaming, which replaced its link. That now takes the verdict of a crash of the build with the stale file. To doubt every failure beside such a file, or beside a new one, was undone: any log excused a real crash. And a `settings.py` in a state folder was taken for a program, which a script there no longer is.

To link each new file at once, by inotify, was undone too. Replicas that take turns under a lock are quicker than Winnow, so they still missed files, and now also met dangling links: 6 of 6 correct runs failed that had passed.

To link the files before every input was tried last, on three correct pairs of replicas, four runs each. It only moved the blame, so it was not kept:

| The replicas | Blamed now | With links before every input |
|---|---|---|
| one reads a file that the other made at its start | 4 | 0 |
| one holds a folder over an input, removes it, and the other makes it | 0 | 4 |
| each reads a file that the other has just made | 4 | 4 |

**Still open.** A build that misses the other's new file in silence is blamed, as `test_the_old_build_sees_a_file_that_the_new_one_has_just_made` shows. A build that removes, renames or replaces the other's file changes only its link. To do the same to the file would destroy data that a renamed link still leads to, as after `mv state state.bak`. `test_a_file_of_the_old_builds_that_the_new_one_removes_is_gone_for_both` shows that.

**Test.** The last tests but one of `tests/testbed/faults/test_upgrades.py`, from `test_a_file_that_the_old_build_has_removed_is_gone_for_the_new_one` on.
