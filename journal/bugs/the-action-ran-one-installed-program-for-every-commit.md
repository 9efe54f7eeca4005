# The Action ran one installed program for every commit

This bug is mended in part, and **one case is still open.**

**How it showed.** A target ran a program that an earlier step of the job had installed from the change. The change brought a crash in. The Action said "the base has too", and passed.

**Found by.** An independent check of a fix.

**Cause.** The base is judged by its own target file, in a clone. A program outside the clone is the same for every commit.

**Fix.** Without a build command, "the base has it too" now needs a reason to believe that the base ran its own code. Either each process plainly runs a program that the target carries or installs,
or the change touches only documents, the target file, and those carried files that are settings or that a command names. Any other may be the installed program's source. A shell script is no such program, since it only starts another. Nor may the change touch a Python package that the target imports and does not carry. Only a whole statement counts as an import. At first a comment such as "slow; from then on" did too, so that any change to `requirements.txt` was doubted: `test_only_a_statement_is_taken_for_an_import`.
An `install` or a bundle vouches for a program on the search path only if the target's `PATH` leads there, and for a script or a module only if the command or a variable does. At first any `install` vouched for them all.
A variable such as `LD_LIBRARY_PATH` vouches for nothing, and nor does a bundle or a file that the base's target takes from outside its clone.
A target with no bundle and no `install` may load a library that was compiled from the change, so a change to such source is doubted too, unless it is among tests or examples.
Otherwise `winnow bisect` states a `doubt`, and the Action fails and asks for a `build-command`.

**What is left.** A carried program may load installed code in ways that cannot be read from its files, such as a script that it starts, or any library if the target has a bundle or an `install`.
A start script or a module that is given `{installed}` or `{bundle}` is taken to run from there, though it may take only libraries from there. Its text does not say which.
To doubt every change to a file that the target does not carry would fail each change to a project's tests, for as long as it has one open bug.

**Test.** `test_a_new_bug_fails_the_change_though_its_target_runs_an_installed_program`, and `tests/fixes/test_outside_programs.py`, in which one test is expected to fail.

**Cost.** A target that runs somebody else's installed program, such as etcd, needs `build-command: "true"`. Otherwise an old bug that the fuzzer finds fails any change to other files than those. So does a script in a repository that also holds unrelated C, Go or Java, for changes to that.
