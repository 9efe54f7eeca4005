# An invariant's program was built from the new source

This bug is mended in part, and **one case is still open.**

**How it showed.** `prepare` built the program that an invariant's command ran. A build with the same bug and a laxer source of that program replayed as clean.

**Found by.** Its author, while reading the code for other cases.

**Cause.** Only the new build's `prepare` was run, and the recorded command saw whatever that made.

**Fix.** If a recorded command, or a carried script that it leads to, runs a program in `{here}` or `{state_dir}` that the recorded build does not carry, that build's `prepare` is run first, on the recorded files. The program is kept, and the state folders are emptied again.
A program in `{state_dir}` stands in for the new one while the command runs, unless the controller uses it. It may look beside itself, so the invariant must hold with the new one too.

**What is left.** A program is not noticed if it is found by a search path, a class path or a computed name. Nor is a file of limits that `prepare` makes anew: it may as well hold a key or an address that only the new build knows. To run every recorded `prepare` would not do: most make the controller or its settings, of which the command must see the new ones, and some cannot be run twice.

**Test.** `test_a_laxer_checker_that_prepare_builds_fixes_nothing`. `test_nor_does_one_that_only_a_script_names` has the scripts, and its last two cases are expected to fail.

**Cost.** Such a target runs `prepare` twice in each replay on another build, and the recorded one must still work on that machine.
