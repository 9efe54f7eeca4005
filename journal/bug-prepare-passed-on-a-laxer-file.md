# `prepare` passed a laxer file on to a recorded invariant

**How it showed.** `prepare` filled a port into a file of settings, in which an invariant read its limit. A build that only raised the limit was called "Fixed".

**Found by.** An independent check of [a fix](bug-a-recorded-function-missed-the-runs-files.md).

**Cause.** Whatever changed in the controller's folder was taken for the run's output, and replaced the recorded file.

**Fix.** If both `prepare` and an invariant name a file in which the two builds differ, the recorded `prepare` is run on the recorded files, and the new one's edits are not passed on. A path that it writes there leads to the controller's folder.
At first those edits were withheld even if the recorded `prepare` was not run. An invariant then got a raw template, and passed an unchanged bug.

A laxer limit still passed if the run rewrote its file, if `prepare` edited that by a glob, or if a path that `prepare` had written led to it. Such a file cannot be told from a log, which the invariant must see. So an invariant that holds is now tried once more with each such file's counterpart: the run's edits are kept, the new build's changes are undone word by word, and paths lead to the recorded folder.
That try can only convict. If a file came or went during it, a control shows whether it has only missed a dump. If the invariant has never held with the counterparts, as when a fix has moved what it looks at, the run has no verdict and says why.

**What is left.** A file that is [made anew](bug-a-checker-was-built-from-the-new-source.md) may have no counterpart, and an invariant that [needs a fresh dump](bug-a-recorded-invariant-missed-a-fresh-dump.md) cannot be tried with one.

**Test.** `test_a_laxer_limit_fixes_nothing_though_prepare_edits_its_file`, and `test_settings_that_prepare_fills_in_lead_to_the_new_builds_dump`. The counterparts have `test_a_laxer_limit_fixes_nothing_though_the_run_rewrites_its_file` and `tests/fixes/test_counterparts.py`.

**Cost.** Such a replay runs `prepare` twice. If `prepare` writes something random into that file, such as a key that the invariant needs, a fix that changes the file gets no verdict. While any file has a counterpart, each recorded invariant runs twice, and one in Python is imported twice.
