# One failure of a build with other replicas made `winnow fixed` refuse every build

**How it showed.** A bug had been seen with one replica and with two. `winnow fixed` exited with 2 whichever number the mended build had.

**Found by.** An independent check of a fix.

**Cause.** The check replays a result from each other build, and refused the new build if any of them could not be compared with it.

**Fix.** Such a result is left out, with a warning, and so is such a trace among the bug's other failures. If it is the result of another sequence of faults, of a merged bug or of a return, the check goes on without it, can still find the bug, and is otherwise inconclusive. `winnow split` takes that job out.

**Test.** `test_a_failure_of_a_build_with_other_replicas_does_not_keep_a_bug_open`.

**Cost.** A fix speaks only for the replicas and inputs of the build that was checked.
