# A finding holds its worker while the stores are nearly full

**This bug is open.**

**How it showed.** A coordinator gives no answer to a worker's failing trace while the stores have no room for new work. A worker's outbox that gets no answer still waited after 700 s of simulated time. It has not been timed on a whole farm.

**Found by.** An independent check of the running farm.

**Cause.** A fuzzing task ends with the receipt of its trace, and waits for that until the task is stopped or taken for hung, which is after 40 minutes or more. The trace stays on the worker's disk, and is handed in once there is room.

**Fix.** None yet. If the task simply failed, the campaign would be run again, and would fill workers' disks with the same failure. A sound fix needs a state in which a campaign waits for its receipt without a worker, and starts again if that worker's disk is lost.

**Test.** `test_a_finding_that_the_farm_has_no_room_for_does_not_hold_its_worker` is expected to fail.
