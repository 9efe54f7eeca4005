# `prepare` passed a laxer file on to a recorded invariant

**How it showed.** `prepare` filled a port into a file of settings, in which an invariant read its limit. A build that only raised the limit was called "Fixed".

**Found by.** An independent check of [a fix](bug-a-recorded-function-missed-the-runs-files.md).

**Cause.** Whatever changed in the controller's folder was taken for the run's output, and replaced the recorded file.

**Fix.** What `prepare` does to a file in which the two builds differ is not passed on. If both `prepare` and an invariant name that file, the recorded `prepare` is run on the recorded one.

**What is left.** A file of settings that `prepare` makes anew is [the new build's](bug-a-checker-was-built-from-the-new-source.md).

**Test.** `test_a_laxer_limit_fixes_nothing_though_prepare_edits_its_file`.

**Cost.** Such a replay runs `prepare` twice. If `prepare` writes something random into that file, such as a key that the invariant needs, a fix that changes the file gets no verdict.
