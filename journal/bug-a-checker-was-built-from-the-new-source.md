# An invariant's program was built from the new source

This bug is mended in part, and **some cases are still open.**

**How it showed.** `prepare` built the program that an invariant's command ran. A build with the same bug and a laxer source of that program replayed as clean.

**Found by.** Its author, while reading the code for other cases.

**Cause.** Only the new build's `prepare` was run, and the recorded command saw whatever that made.

**Fix.** If a recorded command, or a carried script that it leads to, runs a program in `{here}` or `{state_dir}` that the recorded build does not carry, that build's `prepare` is run first, on the recorded files. The program is kept, and the state folders are emptied again.
A program in `{state_dir}` stands in for the new one while the command runs, unless the controller uses it. It may look beside itself, so the invariant must hold with the new one too.

That missed a program which is found by a search path or a class path, and a file of limits that `prepare` makes anew. So if the new `prepare` has read a changed file or has itself changed, and has made a file that an invariant names, the recorded one is run at the same paths while the new build's folders are set aside.
The invariant must hold with those products too, as [counterparts](bug-prepare-passed-on-a-laxer-file.md). One that is no program and comes out otherwise in a second run is left out, since it may be a key.

**What is left.** These files have no counterpart:

- One that the run makes, as a start script may from a template. Only the old controller's own start could make its counterpart.
- One that the invariant finds by a glob or a computed name. To notice it, every controller that `prepare` compiles would have to be compiled twice in each replay.
- One that holds something random beside the limit, and one in a state folder that the controller uses. To put the recorded one there would break the invariant or the controller.
- Any, if the recorded `prepare` fails, as when it needs a bundle that is not unpacked or cannot be run twice. The run then warns. To give no verdict would refuse every true fix of such a target.

**Test.** `test_a_laxer_checker_that_prepare_builds_fixes_nothing`. `test_nor_does_one_that_only_a_script_names` has the scripts, and `tests/fixes/test_counterparts.py` the limits. There, `test_a_laxer_limit_fixes_nothing_though_its_file_has_no_counterpart` is expected to fail.

**Cost.** Such a target runs `prepare` twice in each replay on another build, and the recorded one must still work on that machine. It runs up to twice more if an invariant names a product of changed files. Those runs come after the new build's, so what they write outside the run's folders replaces what that wrote.
