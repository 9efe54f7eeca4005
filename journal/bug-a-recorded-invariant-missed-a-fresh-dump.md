# A recorded invariant missed a dump that it had asked for

This bug is mended in part, and **one case is still open.**

**How it showed.** An invariant's command had the controller write a dump in its working folder, and then read it. `winnow fixed` called the very same build "Fixed", and a true fix broke the invariant at its start.
A true fix could not pass either if it had renamed a variable that the recorded command read.

**Found by.** An independent check of [a fix](bug-a-laxer-limit-in-a-variable-passes-for-a-fix.md).

**Cause.** A recorded command runs in a folder of its own, which is brought into step with the controller's only before and after it. And its second run, with the new build's variables, had none of the old ones.

**Fix.** If a file came or went in either folder meanwhile, the command is run again in the controller's own folder. Changed files that it names still come from the recording.
A failure there stands. A pass there overrules the first failure only if no file that the new build has changed or added was read, as their times of access show, and if [both builds list the same files](bug-a-deleted-check-passed-for-a-fix.md). The new variables are laid over the old.

**What is left.** Neither run is right if the command needs both a fresh file beside the controller's, and a changed file that only a script names, or if a changed script looks for the dump beside itself.
A laxer helper then passes if the recorded one takes a missing dump for a sound one. Otherwise a true fix gets no verdict, as it does if it adds or drops any file, with `retry = false`, or with any changed file on a disk that keeps no times of access.
Only a mount of the old files over the new would be exact, and that needs privileges that a local check lacks.

**Test.** `tests/fixes/test_recorded_judges.py`, in which `test_nor_if_the_recorded_helper_finds_no_dump_and_is_content` and `test_a_fix_may_add_a_file_though_the_script_insists_on_a_fresh_dump` are expected to fail.

**Cost.** On another build, a command runs twice whenever a file under `{here}` comes or goes while it runs.
