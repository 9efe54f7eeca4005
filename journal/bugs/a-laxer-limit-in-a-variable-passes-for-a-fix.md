# A laxer limit in a variable passed for a fix

**How it showed.** An invariant's script compared with `$LIMIT` from `[env]`. The new target was the same but for a higher limit, and `winnow fixed` said "Fixed".
So it did for a laxer script under `{installed}`, at a relative path, or behind a variable that named `{here}`. And an invariant that looked for a file under `{here}` never saw what the new build wrote there.

**Found by.** An independent check of [a fix](a-variable-led-an-invariant-to-the-new-build.md).

**Cause.** A recorded invariant ran in the new build's folder with the new build's variables. Only some words of its command were rewritten to lead to the recorded files.

**Fix.** Nothing is rewritten any more. The target of such a replay carries the whole recorded build, and a recorded command, `members` too, runs with that build's variables, lists, bundle and installed software.
Its working folder has the recorded files, and hard links to what the run has written beside the new ones. What the command makes or removes there is passed back when it ends.

That alone would let a build move its state, together with the variable that names the place, out of the invariant's sight. So if a variable or a list has changed, the invariant must hold with the new values too.

**Test.** In `tests/fixes/test_blinded.py`: `test_a_laxer_limit_in_a_variable_that_an_invariant_reads_fixes_nothing` and its neighbours. `test_a_fix_may_change_the_controllers_own_variables_and_files` guards the other side.

**Cost.** If the new build changes any variable, each invariant's command runs twice. A fix that moves something which the recorded command needs, such as a socket, is no longer called fixed.
A command is [run again](a-recorded-invariant-missed-a-fresh-dump.md) if a file appears under `{here}` while it runs. The recorded build's `install` must work on the machine, if a command or a variable names `{installed}`.
A target in a trace has the new key `recorded`, which changes no build's digest. An earlier version [refuses](an-earlier-build-did-not-fit-in-the-header.md) a saved replay that has the recorded files.
