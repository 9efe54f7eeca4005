# An install that had no room failed a search for good

**How it showed.** Every worker's folder of installs had 60 MiB free, and the install needed 80. The search ended `failed` within seconds, and there was room a minute later.

**Found by.** An independent check of the farm's core at 8211b88c.

**Cause.** The worker looked for a full disk only after the half-made install had been removed, and only at its own folder. So it blamed the task.

**Fix.** An install whose output has the system's words for a full disk is the worker's failure, as a bundle with no room is, if that worker has less room than a job may take. The job then waits. The first fix went by the words alone, and an independent check of it kept a campaign open for ever with an install that wrote to /dev/full.

**Test.** `tests/farm/worker/test_installer.py::test_an_install_that_runs_out_of_room_is_the_workers_failure`.
