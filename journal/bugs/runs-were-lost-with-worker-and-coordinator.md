# A run that was lost with both its worker and its coordinator was not made again

**How it showed.** The night passed without it, though it may just have failed.

**Found by.** An independent reading of the code.

**Cause.** Only the coordinator knew which runs were under way.

**Fix.** Each report of a lease names the runs that may be made before its next one: the rest of each shift for 31 s, and the first 3 s of each shift that may begin. If no further report comes, all those are owed, and the night's home makes them again. A coordinator that gives its workers up, as after a pause, owes 10 s more of every shift than it has heard of, also of one whose worker it has just written off. To log each run instead would take a write for each.

The 15% count every lost run again, as at 8c64a323. To leave out those that were made again was not as safe: a second run is only like the first, so a build that often brings its machine down could have passed. `test_a_night_that_loses_many_of_its_runs_does_not_pass` has its old workload back.

**Cost, and what is left.** A report grows by an entry for each worker. After the loss of a coordinator, its workers repeat their last run and up to half a minute more. A night waits for that up to two minutes past its end. Without that wait, a correct build was unjudged in a night of 90 s that lost a coordinator at 70 s. A night on machines that each last for under seven runs is unjudged.

**Test.** `test_a_run_is_made_again_though_its_worker_and_its_coordinator_are_lost_at_once`.
