# A job could lock the builds of other jobs, which were then blamed

**How it showed.** A controller took a lock on every unpacked bundle. Another worker's job with such a bundle waited until its time limit, and was blamed.

**Found by.** An independent review of `422eb5c`.

**Cause.** Every sandbox can read the folder of installs, and to read a file is enough to lock it.

**Fix.** The locks for unpacking and installing are in a folder that no sandbox shows. A run never waits for the lock that keeps its bundle from being deleted.

**Test.** `tests/farm/worker/test_jobs_apart.py::test_a_controller_cannot_hang_the_jobs_of_other_workers_on_its_machine`
