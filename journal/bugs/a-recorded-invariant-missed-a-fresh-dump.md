# A recorded invariant missed a dump that it had asked for

This bug is mended in part, and **one case is still open.**

**How it showed.** An invariant's command had the controller write a dump in its working folder, and then read it. `winnow fixed` called the very same build "Fixed", and a true fix broke the invariant at its start.
A true fix could not pass either if it had renamed a variable that the recorded command read.

**Found by.** An independent check of [a fix](a-laxer-limit-in-a-variable-passes-for-a-fix.md).

**Cause.** A recorded command runs in a folder of its own, which is brought into step with the controller's only before and after it. And its second run, with the new build's variables, had none of the old ones.

**Fix.** If a file came or went in either folder meanwhile, the command is run again in the controller's own folder. The new variables are laid over the old.

At first that second run saw the new build's scripts. A laxer helper then passed if the recorded one took a missing dump for a sound one, and so did a deleted check. If it insisted on the dump, a true fix that added a file got no verdict.
Now the recorded files stand in for the new ones during that run: each changed file that the command names or has been seen to read, and each that was dropped or emptied. An added file is hidden if the command reads or names it, or if the first run failed.
A file that anything else has read, as its time of access shows, is never replaced, so the controller keeps its own code. If the command names such a file, it gets the recorded one's path. What an invariant that the new build adds has read does not count, since that once let a laxer file pass.
A failure in the second run stands. A pass overrules the first failure only if the command went by no file of the new build.

**What is left.** Neither run is right if the command needs both a fresh file beside the controller's, and a changed file that the run uses too and that only a script names. On a disk that keeps no times of access, every file counts as used.
A laxer such file then passes if the command takes a missing dump for a sound one. Otherwise a true fix gets no verdict, as it does with `retry = false`. A file that the run has rewritten is the new build's in either case.
Only a mount of the old files over the new would be exact, and that needs privileges that a local check lacks.

**Test.** `tests/fixes/test_recorded_judges.py`, in which `test_but_a_laxer_file_fixes_nothing_though_the_controller_reads_it_too` is expected to fail.

**Cost.** On another build, a command runs twice whenever a file under `{here}` comes or goes while it runs. A controller that first opens one of those files during the second run finds it as the recorded build had it.
