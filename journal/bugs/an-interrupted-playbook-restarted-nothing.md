# A playbook that had been interrupted left every node on the old release

**How it showed.** An upgrade was stopped just after `/opt/winnow` had been pointed at the new release. The next run changed nothing and exited with 0, and no node was restarted. New secrets, keys and units could be left unused in the same way.

**Found by.** An independent check of the operator's tools.

**Cause.** The units were marked for a restart only if the same run had changed something.

**Fix.** The playbook keeps a hash of the release's path, the settings, the key and the units for which it last made the marks, in `/etc/winnow/marked-for`. It marks the units whenever that differs from what is installed.

**Test.** `tests/deploy/test_deploy.py::test_a_playbook_that_was_interrupted_still_restarts_the_nodes_when_it_is_run_again`

**Cost.** The first run of this playbook restarts every node once, one after another, even if nothing else has changed.
