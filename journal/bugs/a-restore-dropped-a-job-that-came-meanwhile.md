# A restore with no `--replace` dropped a job that came near its end

**How it showed.** A trace was submitted to a new farm just before a restore ended. Both succeeded, and the job was gone.

**Found by.** An independent check of the operator's tools at 8211b88c.

**Cause.** The farm was checked for being unused some seconds before its stores were stopped.

**Fix.** The order to replace the ledger carries the version that was checked. It is given up if any store, once fenced, is past that. The check is then made again, since the write may have been the farm's own.

**Test.** `tests/farm/operate/test_backup_faults.py::test_a_job_that_comes_after_the_last_check_still_stops_a_restore`.

**Cost.** In that case the farm pauses for a few seconds.
