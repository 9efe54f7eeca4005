# A night under a new name passed an open bug, and could take another program's bugs for its own

**How it showed.** "ctl-edge" had an open bug. A night of the same code as "ctl-edge-2", whose fuzzing did not meet the bug, exited with 0. And a compiled "ctl-core" counted as a build of "ctl-edge", since only the first words of their names were compared.

**Found by.** Its author, while reading the code for other cases.

**Cause.** [An earlier fix](regress-passed-a-renamed-controller.md) replayed only the fixed bugs of other names. It used the test by which `winnow fixed` accepts a target that a user has named, which is rightly lenient.

**Fix.** A night under a name that has no bug yet replays the open bugs too, unless they are muted, and records nothing of them. Where the files cannot tell, one name must begin with all the other's words, or both targets must run the same command.
At first that ended with the name's first bug, even a muted one, as an independent check found. Now the bugs that are older than its first night are replayed for as long as their own name has no night.

**Test.** `test_a_night_under_a_new_name_replays_the_open_bugs_but_not_another_programs`, and `test_and_goes_on_doing_so_once_the_new_name_has_a_bug_of_its_own`.

**Cost.** The nights of a branch that has no bug of its own check the other branches' open bugs, and exit with 3 if one cannot be judged. A compiled controller that changes both a word of its name and its command is taken for another. A former name's bugs cost every night their replays, until they are muted. Once both names have nights and bugs, each goes by its own.
