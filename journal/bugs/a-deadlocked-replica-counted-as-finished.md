# A replica that was deadlocked, or never came back from a restart, counted as finished

**How it showed.** An independent check had `winnow fixed` call two builds fixed. One deadlocked on a lock where the old one had crashed.
In the other, a restarted replica never listened again, so the bug in its return was never reached. Every replay of both was clean.

**Found by.** An independent review of `422eb5c`.

**Cause.** A process that is asleep counted as one that has done its work. And the wait for a restarted replica gave up in silence, since the other two were a majority.

**Fix.** At the end of a run that would be clean, each switch sends an ECHO_REQUEST to each replica that no fault hinders. The kernel says whether the replica has read it, so a controller
that answers no echoes is not blamed. If one has not by four times `grace`, the run has no verdict. Nor has a run in which a restarted process had all of `startup`, with no fault in its way, and did not come back.
A replica that was paused or cut off while it started now gets that time once the fault has ended.

The same probe now also comes [before a fault that would hide the deadlock](a-restart-wiped-out-a-deadlock.md).

A deadlock behind a thread that goes on reading cannot be seen from outside, unless an invariant misses the work that was not done.

**Test.** `tests/testbed/test_bad_controllers.py`: `test_one_that_is_deadlocked_at_the_end_gets_no_verdict`, `test_a_replica_that_never_listens_again_leaves_no_verdict`, and the two beside them, which spare sound replicas.

**Cost.** One unrecorded message on each connection at the end of a clean run.
