# The Action runs one installed program for every commit

This bug is open.

**How it showed.** A target ran a program that an earlier step of the job had installed from the change. The change brought a crash in. The Action said "the base has too", and passed.

**Found by.** An independent check of a fix.

**Cause.** The base is judged by its own target file, in a clone. A program outside the clone is the same for every commit.

**Fix.** None. Winnow sees a change that leaves the target's files as they were, and a failure on both sides. It sees just the same for a change to the documents, or for a controller of somebody else's with an old bug, and those must pass.
Put the program in the target's `files` or `bundle`, or give the Action a `build-command` that installs it. The guide now says so.

**Test.** `tests/deploy/test_action.py::test_a_new_bug_fails_the_change_though_its_target_runs_an_installed_program`, which is expected to fail.
