# Half of a fix was taken out, and a night and `regress` did not notice

**How it showed.** A bug was fixed. A later build passed its result and failed its original, so `winnow fixed` found it still there. But `winnow regress` called that build clean, and a night left the bug `fixed`.

**Found by.** Its author, while reading the code for other cases.

**Cause.** Neither replayed the original of a bug that had been fixed, since that trace costs the most.

**Fix.** Once a build has passed the rest, both replay the original on it twice. A hit says that the bug is back, on the word of two machines as always. If the original is gone, or there is no time for it, the pass says so and stands.
To measure it as `winnow fixed` does would take from 14 to 52 long replays for each fixed bug, each night and for each pull request. So a return that shows only in the original, and only now and then, may take some nights to be seen.

**Test.** `tests/cli/farm/test_stored_builds.py::test_a_fixed_bug_is_back_in_a_build_that_fails_only_its_original`.

**Cost.** Two replays of each fixed bug's original, in each night and each `regress` of a farm's bugs.
