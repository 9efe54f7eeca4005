# `hitless` stood in for `blackhole`

**How it showed.** A controller that ignores failed links passed a scenario that ends with a link's failure and a crash, but only if `hitless` was on.

**Found by.** An independent attempt to break earlier fixes, as a lead from the code.

**Cause.** Any invariant that was checked after the network's last change counted as its judge. `hitless` is checked even with no replica, and excuses the paths that the change has touched.

**Fix.** It counts there only if the target has no other such invariant.

**Test.** `test_hitless_does_not_stand_in_for_the_judge_of_the_networks_last_change`.
