# A changed input or a new `ready` in the target file passed for a fix

**How it showed.** A build renamed its policy file, and its `[[input]]` with it. The bug was untouched, but `winnow fixed` called it fixed, `regress` passed it, and `bisect` blamed an innocent commit. And a controller that crashed if a port changed while it was loading was called fixed, byte for byte the same, once its target file had `ready = { log = "loaded" }`.

**Found by.** An independent check of the clients.

**Cause.** For some keys of the target file, the check took one file's value and never looked at the other's. It ran the recorded command of an input, which still exited with 0 but no longer reached the controller. It took `ready`, `needs` and `logs` from the new file, so that only the new build was spared an early input.

**Fix.** Neither value can be trusted alone: the recorded one may not fit the new controller, and the new one may be lax. Nor can the old build be given the new one, since it may never log that line or read that file. So if they differ, each replay of the new build is made both ways, and the worse outcome counts. That is done in the replayer, so it holds for `replay --target`, the API, the pytest plugin and a farm's workers too. A violation other than a crash that shows only with the recorded handling is inconclusive, where it used to blame a sound build that the recorded command no longer reached.

Going through the other keys found more cases: a replaced `[fuzz]` command, a new process that is slow to get ready, a new `needs`, a log file that is no longer read, a state that is no longer a role, and `finds_silent_hosts`. [The guide](../../docs/morning.md#if-the-target-file-has-changed) now lists what becomes of each key.

An independent check of the fix found that a new command and a new `ready` together still hid a bug, so each mix of the two is then run. And the glance of `regress` at an original is inconclusive if the bug shows only with the recorded handling. It also found new harm, which was mended: a farm rejected the logs if a recorded command named a list or a folder that the new file lacked, and a true fix could not start if its `ready` had a flag or waited by itself, or if one new process needed another.

**What is left.** A scenario's own `run` command is in no target file, so Winnow cannot know what has replaced it. That is a case of [an input that no longer arrives](a-failed-command-could-fail-in-any-way.md).

**Test.** `tests/fixes/test_handling.py`, above all `test_changing_an_inputs_command_fixes_nothing` and `test_holding_the_inputs_back_fixes_nothing_and_spoils_no_fix`.

**Cost.** Such a check takes two to five times as long. It is inconclusive for a true fix that cannot start without its new `ready` or `needs`, whose `ready` has changed to another kind of test while the recorded one no longer passes, whose input has a new argument, or whose `[fuzz]` commands were replaced by more or fewer. The target in the log of such a replay has the new key `own_handling`, so a worker of an earlier version does not accept that log. No build's digest changes.
