# A run deleted its user's traces from the temporary folder

**How it showed.** A failure was saved as `$TMPDIR/winnow-run-1.trace`. A minute later the next `record` deleted it without a word, and so it did a folder of such a name with a stopped farm in it.

**Found by.** Independent checks of single runs and of the design, at 8c64a323.

**Cause.** To clear away what killed runs leave, each run removed all that matched `winnow-run-*`, was a minute old and was not locked. It guessed the owner from a name.

**Fix.** `trace/own_folders.py` marks a folder as it is made, and only a marked folder is cleared away. The mark holds the folder's name and inode, so a copy that a user has made to look into, or a folder that they have renamed, stays. It is written once the folder is locked, which does away with the rule of age.

**Cost.** A folder that a killed run of an earlier release has left is no longer cleared away.

**Test.** `test_a_run_clears_away_only_the_folders_of_killed_runs` in `tests/trace/test_own_folders.py`.
