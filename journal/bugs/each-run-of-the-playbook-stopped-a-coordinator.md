# Each run of the playbook with a bad setting stopped one more coordinator

**How it showed.** The first run failed at the first coordinator, which refused its file. The next run took that one for up to date, and went on to the second.

**Found by.** An independent check of the operator's tools at 8211b88c.

**Cause.** A unit that systemd keeps starting counted as one that had the new version, and nothing looked at it again. The check of a restart also passed for the process id 0.

**Fix.** Before any coordinator is restarted, all that are up to date must stay up for 15 s.

**Test.** `tests/deploy/test_deploy.py::test_the_playbook_restarts_no_coordinator_while_another_is_down`.

**Cost.** A run takes 20 s longer if any coordinator is up to date already.
