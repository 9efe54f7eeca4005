# `prepare` passed a laxer file on to a recorded invariant

**How it showed.** `prepare` filled a port into a file of settings, in which an invariant read its limit. A build that only raised the limit was called "Fixed".

**Found by.** An independent check of [a fix](a-recorded-function-missed-the-runs-files.md).

**Cause.** Whatever changed in the controller's folder was taken for the run's output, and replaced the recorded file.

**Fix.** If both `prepare` and an invariant name a file in which the two builds differ, the recorded `prepare` is run on the recorded files, and the new one's edits are not passed on. A path that it writes there leads to the controller's folder.
At first those edits were withheld even if the recorded `prepare` was not run. An invariant then got a raw template, and passed an unchanged bug.

**What is left.** A file that the run rewrites, or that `prepare` edits without naming it, is passed on, since that looks like the run's output. A file of settings that `prepare` makes anew is [the new build's](a-checker-was-built-from-the-new-source.md).

A laxer file also passes if a path that `prepare` has written leads to it, since that path is made to lead to the live folder, where the dumps are.

**What was tried.** An invariant that held was tried once more with the recorded build's version of each such file, for which the recorded `prepare` was run again. That caught most of these cases. But an independent check showed that it harmed targets with nothing laxer in them:

- A `prepare` that installs the controller in a fixed place left the *old* controller there, so a build that crashed was called clean.
- An invariant that only read an SQLite database got the recorded file beside the live log, and SQLite then deleted that log. An unchanged bug passed.
- A true fix got no verdict if `prepare` wrote a password or a time, or touched a log that the invariant read.

Those were worse than the bug, so it was taken out. Any further attempt must run the new `prepare` last, and never let the second try write to the live folder.

**Test.** `tests/fixes/test_laxer_limits.py` has the open cases. See also `test_a_laxer_limit_fixes_nothing_though_prepare_edits_its_file`, and `test_settings_that_prepare_fills_in_lead_to_the_new_builds_dump`. `test_a_laxer_limit_fixes_nothing_though_the_run_rewrites_its_file` is expected to fail.

**Cost.** Such a replay runs `prepare` twice. If `prepare` writes something random into that file, such as a key that the invariant needs, a fix that changes the file gets no verdict.
