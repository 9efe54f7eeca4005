# A merged bug was recorded as fixed, though one of its failures had just failed on that build

**How it showed.** Bug A was merged into B, and a build mended only A. `winnow fixed` saw B's own failure fail again, could not split it off, recorded the fix all the same, and exited with 0.
On a farm whose workers were down, the other failures were not replayed at all, and no later night made up for it. And when a night did split a bug off, the webhook heard only that the old one was fixed.

**Found by.** An independent check of the clients.

**Cause.** A bug must keep one failure of its own, so the farm refused the split. The verdict was recorded whatever became of that step, also after an outage or Ctrl-C, and if it was left out. Every split was taken to be a person's, who needs no announcement.

**Fix.** A failure that still fails and cannot be set apart makes the verdict "still there", for `winnow fixed` and for a night. A verdict is recorded only once that step is done. A bug that it splits off is announced.

**Test.** `test_a_fix_is_not_recorded_unless_the_bugs_other_failures_are_gone_or_set_apart`, `test_a_fix_is_not_recorded_while_no_worker_can_replay_the_bugs_other_failures` and `test_a_bug_that_a_fix_has_set_apart_is_news`.

**Cost.** If the farm has no worker for that step, the command warns, and its exit status speaks only of its own replays. An outage during it [is inconclusive](a-fix-was-recorded-though-a-failure-was-not-judged.md). The next check, or the next night, records the fix.
