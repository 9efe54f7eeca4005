# An invariant's command failed, and the run passed because it could not be tried again

**How it showed.** A command failed, and before its next try the controller had no healthy majority any longer. The run was called clean. That was shown with a stand-in for the replicas' health.

**Found by.** An independent check of the clients, as a lead that a test then showed to be true.

**Cause.** The loop of retries ended as soon as it was no longer fair to judge, and took that for success.

**Fix.** After a failure, Winnow waits up to `grace` until the invariant may be judged again. If that time does not come, the run has no verdict.

**Test.** `test_a_failed_command_is_not_forgotten_if_the_controller_then_drops_its_switches` in `tests/testbed/test_declared.py`.
