# A night that ran out of time recorded a fix, and buried a failure that still failed

**How it showed.** One entry held two failures, and v2 mended only the first. The night's time for rechecks ended while the second was being replayed. The bug was marked as fixed, and later nights said "still fixed".

**Found by.** An independent check of a fix.

**Cause.** A replay with no verdict was counted with the traces that the retention had deleted, and only earned a sentence. A bug's other failures are replayed only while it is open, so nothing made up for it.

**Fix.** A failure is tried up to four times, until half as many replays as were asked for have passed. One that still has no verdict makes the check inconclusive, for a night and for `winnow fixed`. So does an outage during that step of `winnow fixed`, which used to exit with 0. Ctrl-C records nothing, and now cancels those replays.

**Test.** `test_a_night_whose_time_ends_before_the_other_failures_are_replayed_records_no_fix` and `test_a_fix_is_not_recorded_unless_the_bugs_other_failures_are_gone_or_set_apart`.

**Cost.** If a bug's failures take longer to replay than a night has for rechecks, no night closes it, and the night says that it could not tell. `winnow fixed` has no such limit. A failure that can never be judged keeps its bug open until `winnow split` takes it out.
