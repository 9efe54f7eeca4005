# A job failed if its bundle was cleared away between two replays

**How it showed.** A worker had a job's trace loaded, and the unpacked bundle was removed, as another worker of its machine does when room is short. The job's next replay there failed with "this machine does not have the build's bundle".

**Found by.** An independent check of the operator's tools, by reading. A test then showed it.

**Cause.** A worker provided the bundle only when it loaded a trace. A bundle is held only during a run, and a sandbox cannot mark it as used. So even a busy job's bundle looked idle after ten minutes.

**Fix.** The worker provides the build before each replay, which marks the bundle as used, or fetches it again.

**Test.** `tests/farm/worker/test_performer.py::test_a_bundle_that_was_cleared_away_between_two_replays_is_fetched_again`.
