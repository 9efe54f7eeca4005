# A night's last run queued behind all later campaigns

**How it showed.** A night of five runs took 29 minutes on three workers, beside searches and a new campaign every 10 s or so.

**Found by.** [A run of the fault check](../a-check-of-sick-disks.md).

**Cause.** The run's history shows it. The night's fifth run was made after 657 s, and started after 1,738 s. A night makes its runs a few at a time. When its first four had ended, it lost its place, and the fifth waited behind every campaign that had been submitted before it.

The first four took 1,034 s, which is no bug. Users' searches left fuzzing a tenth of three workers, and six builds shared that.

**Fix.** A night always has one place among the campaigns that are served.

**Test.** `test_a_nights_later_runs_do_not_queue_behind_the_campaigns_that_came_after_it`.
