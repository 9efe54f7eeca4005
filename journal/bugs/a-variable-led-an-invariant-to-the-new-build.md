# A variable led a recorded invariant to the new build's script

**How it showed.** An invariant ran `check-harm`, with `PATH = "{bundle}/bin:..."` under `[env]`. `fixed` passed the same controller with an emptied script.

**Found by.** An independent check of a fix.

**Cause.** [An earlier fix](an-invariant-in-a-bundle-came-from-the-new-build.md) looked only at the words of the command, which ran with the new build's variables.

**Fix.** The command is run through `/usr/bin/env`, with the recorded value of each variable that names `{bundle}`, and of each search path that names `{here}`. They lead to the recorded files.
That left other variables, and the working folder, to the new build. [A more general fix](a-laxer-limit-in-a-variable-passes-for-a-fix.md) has since replaced it.

**Test.** `test_nor_does_a_laxer_script_that_the_invariants_command_finds_in_another_way`.

**Cost.** A target with such a variable and an invariant's command needs both bundles for a check, and the command gets the recorded bundle's tools.
