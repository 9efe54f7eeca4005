# A sandboxed job outlived its kill

**How it showed.** A job's code took the first process of its sandbox out of the process group that the worker kills. It then ran on, and no limit was measured.

**Found by.** An independent review of `422eb5c`.

**Cause.** The worker killed only that group. To kill all descendants would not have been enough either, since the job can kill the process that they descend from.

**Fix.** Before any of a job's code runs, the worker opens a pidfd of the first process of the sandbox's namespace. It kills that, and the kernel kills all the rest.

**Test.** `tests/farm/worker/test_jobs_apart.py::test_nothing_of_a_job_is_left_running_once_its_worker_has_stopped_it`

**Cost.** A worker with a sandbox needs Linux 5.3.
