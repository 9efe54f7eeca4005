# A half-started sandbox outlived its worker

**How it showed.** One `bwrap` process was still there 11 minutes after its worker had been killed. Another was left in the same way on purpose, by delaying one system call. Without that delay, 2,520 kills at random moments left none.

**Found by.** An independent check of the running farm.

**Cause.** Bubblewrap makes the sandbox's first process, asks to die with the worker, and then tells that process to go on. If it dies between the last two steps, the process waits for ever. It is idle, and has run none of a job's code.

**Fix.** A worker that starts kills each such process that names its own folder and has lost its bubblewrap. The race itself is in bubblewrap, so the process stays until then, unless systemd ends it with the rest of the service.

**Test.** `tests/farm/worker/test_leftovers.py::test_a_sandbox_whose_worker_was_killed_as_it_started_does_not_stay_for_ever`.
