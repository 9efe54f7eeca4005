# After a restore, a worker replayed the trace of a job that was gone

**How it showed.** A key was used again after `winnow restore --replace`, for another trace. The new job ended as `failed`, and its reason blamed the workers.

**Found by.** An independent check of the operator's tools.

**Cause.** A job's id is the hash of its key, and a worker knew what it had loaded by that id alone.

**Fix.** It goes by the trace and the build too, for replays and for the checks of their logs.

**Test.** `tests/farm/worker/test_performer.py::test_a_job_with_the_id_of_one_that_a_restore_dropped_gets_its_own_trace`.
