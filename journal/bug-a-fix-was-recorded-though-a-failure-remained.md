# A merged bug was recorded as fixed, though one of its failures had just failed on that build

**How it showed.** Bug A was merged into B, and a build mended only A. `winnow fixed` saw B's own failure fail again, could not split it off, recorded the fix all the same, and exited with 0.

**Found by.** An independent check of the clients.

**Cause.** A bug must keep one failure of its own, so the farm refused the split. The verdict was recorded whatever became of that step, also after an outage or Ctrl-C.

**Fix.** A failure that still fails and cannot be set apart makes the verdict "still there", for `winnow fixed` and for a night. A verdict is recorded only once that step is done.

**Test.** `test_a_fix_is_not_recorded_unless_the_bugs_other_failures_are_gone_or_set_apart`.

**Cost.** If the farm goes down during that step, the command warns, and must be run again for the verdict to be recorded. On a farm with no workers the step is still left out.
