# A night gave two counts of its lost runs

**How it showed.** A night lost two coordinators. Its headline counted 2 lost runs, and its complaint said that 9 were lost and not made again.

**Found by.** An independent [record of requests](../a-record-after-the-last-fixes.md) at 3eb6f501.

**Cause.** Both numbers were right, and the words were wrong. The coordinators had reported two runs as under way, and had planned seven more. Nobody knows whether those began, so the night owes them too.

**Fix.** The complaint says that it includes the planned runs. The verdict is unchanged.

**Test.** `test_a_night_does_not_pass_if_nobody_is_left_to_make_a_lost_coordinators_runs`.
