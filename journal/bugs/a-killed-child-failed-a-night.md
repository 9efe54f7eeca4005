# One kill of a worker's child process failed a sound build's night

**How it showed.** The sandboxed child of one worker got `SIGKILL` during a timed night. All of the night's runs were clean, yet it exited with 3: "1 run could not be finished".

**Found by.** An independent check of the running farm.

**Cause.** Whatever ended the child in the middle of a shift was held against the controller.

**Fix.** If `SIGKILL` or `SIGTERM` has ended the child, and neither its worker nor a lack of memory was the cause, that run is put down to the machine. It is still counted and shown.

Another independent check found that one such kill still made `winnow fixed --on-farm` blame a true fix, as a build that does not start. That replay is now put down to the machine too, and the check replaces it.
A kill during the check of another worker's file counted as an objection to that file, and so against one of the two sound machines. Such a check is now a failed task, and is made again.

**Test.** `test_a_run_is_not_held_against_the_controller_if_somebody_has_killed_the_child`, `test_nor_is_a_replay_that_checks_a_build` and the test after it, in `tests/farm/worker/test_performer.py`.

**Cost.** A controller that seeks out Winnow's own process and kills it, in only a few runs, looks the same.
