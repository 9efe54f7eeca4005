# `regress` replayed no bug of a controller that was checked out in another folder

**How it showed.** A target with no `name` is called after its folder. A fix was lost, and three identifiers had been renamed since the bug was recorded. In the folder `ctl`, `winnow regress` said that the bug was back. For the same bytes in the folder `workspace` it said "0 fixed bugs", and exited with 0.

**Found by.** An independent check of the clients.

**Cause.** Under unlike names, two builds had to share four fifths of their lines, and anything less was taken as proof of a second controller. The comparison is with the build that first had the bug, so every bug dropped out as the code drifted.

**Fix.** Half the lines are enough if both targets run the same commands. One that shares a fifth, which is enough under one name, may have been renamed, and is [treated as a compiled one is](bug-regress-passed-a-renamed-controller.md): its bugs are inconclusive while the farm has no failure under the new name, and are tried under the old name after that. The refusal says which `name` to give it.

**Test.** `tests/fixes/test_comparable.py::test_a_controller_whose_source_has_drifted_is_known_in_a_folder_of_another_name`.

**Cost.** `regress` of a second controller that shares a fifth of its lines with the first exits with 4 until the farm has a failure of it. One that also has the same commands, and half the lines, is held to the first one's bugs.
