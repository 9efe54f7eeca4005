# `regress` replayed no bug of a controller that was checked out in another folder

**How it showed.** A target with no `name` is called after its folder. A fix was lost, and three identifiers had been renamed since the bug was recorded. In the folder `ctl`, `winnow regress` said that the bug was back. For the same bytes in the folder `workspace` it said "0 fixed bugs", and exited with 0.

**Found by.** An independent check of the clients.

**Cause.** Under unlike names, two builds had to share four fifths of their lines, and anything less was taken as proof of a second controller. The comparison is with the build that first had the bug, so every bug dropped out as the code drifted.

**Fix.** A target that shares a fifth of its lines, which is enough under one name, may have been renamed. So `regress` [tries each bug under the old name](regress-passed-a-renamed-controller.md), as it does for a compiled controller, and counts a failure that leaves little doubt. The refusal of `fixed` says which `name` to give it.

**What is left.** Only the smallest result is tried, and a night leaves those bugs out. A first fix took two targets with the same commands and half their lines for one controller, and called the bugs of any that shared a fifth inconclusive. An independent check showed that this blamed or blocked a sound second controller that carries the same library, so it was undone. Give the target a `name`.

**Test.** `tests/fixes/test_comparable.py::test_a_controller_whose_source_has_drifted_may_be_in_a_folder_of_another_name`.

**Cost.** `regress` of a second controller that shares a fifth of its lines with the first takes five replays for each of the first one's fixed bugs, and fails if the second has that very bug too.
