# Restarting the workers with SIGTERM failed a night's campaigns

**How it showed.** The workers were restarted several times during a night of a sound build. Four campaigns failed with "its shift of 20 s was over in 7 s", and the night exited with 3. With SIGKILL it passed.

**Found by.** An independent check of the running farm.

**Cause.** A worker that is shut down, or loses the blobs, reports its shift so far. The coordinator excused a short shift only if it had stopped that itself. It took any other for a worker's pretence, and three of those fail a campaign.

**Fix.** A short shift of a worker that says it takes no more work is made again, as if it had been lost. Its clean runs do not count, since a faulty worker could say the same. If it has a run with no verdict, the report is taken, so that a restart hides no hang.

**Test.** `test_workers_that_are_restarted_politely_fail_no_shift_and_hide_no_run_that_hung`.
