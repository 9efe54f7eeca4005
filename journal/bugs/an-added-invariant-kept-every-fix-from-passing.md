# An invariant that was added to `rules.py` kept every fix from passing

**How it showed.** A true fix also added a second function to the file of its invariants. `fixed` and `regress` exited with 4, and said that the function could not be loaded.

**Found by.** An independent check of the clients.

**Cause.** The recorded copy of a file was preferred, even for a function that only the new build lists.

**Fix.** Each invariant is loaded from the build that first declared it.

**Test.** `test_an_invariant_that_a_fix_adds_to_the_same_file_comes_from_the_new_build`.
