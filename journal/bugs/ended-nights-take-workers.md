# Each night that had ended took workers from all later ones

**How it showed.** An independent check ran seven nights in a row, each alone on 30 workers. They used 98% of the farm at first, and 23% at last. Nothing said so, and each exited with 0.

**Found by.** An independent review of `422eb5c`.

**Cause.** A coordinator divides the workers among the open nights, but only a night's home coordinator ever took it out of that set.

**Fix.** Every coordinator takes a night out when it reads that it has ended. An ended night is still looked at while it has shifts to cancel, but gets no share.

**Test.** `test_the_seventh_night_keeps_as_many_workers_busy_as_the_first`.
