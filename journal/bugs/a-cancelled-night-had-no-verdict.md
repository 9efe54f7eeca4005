# A cancelled night had no lasting verdict, and its bug was never new

**Found by** an independent check of nights at 8c64a323. The webhook got no post, and a mute changed the night's report. A bug whose result came after the cancellation passed the next `--fail-on new`.

**Cause.** Cancelling only changed the job's state, and only nights that were `done` counted as earlier nights.

**Fix.** One write stores the state, the counts and the verdict. A bug is new if it was unsorted at the end of any night since the last that ran its course.

**Cost, and what is left.** A cancelled night does not count the clean runs of its last 30 s, which had not been reported yet.

**Test.** `test_a_cancelled_night_keeps_its_verdict_and_counts_its_failures`, `test_the_bug_of_a_cancelled_night_is_new_in_the_next`.
