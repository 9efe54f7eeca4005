# The usual limits differed from one coordinator to the next

**How it showed.** In a simulation of five coordinators and three machines, one of which had lower limits, the coordinators disagreed on what a job may usually take. One that only the small machine calls takes its limits for the usual ones, so a run that passes them counts against the build, and is not made again elsewhere.

**Found by** reading the code at 9623d6fa.

**Cause.** A coordinator went only by the workers that had called it in the last minute.

**Fix.** Each coordinator's bulletin says which limits its callers have.

**Cost.** A bulletin has one more name for each calling machine. After a machine's limits are lowered, its former ones count for another minute.

**Test.** `test_all_coordinators_agree_on_the_usual_limits_whichever_machines_call_them`.
