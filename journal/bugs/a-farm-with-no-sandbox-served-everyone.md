# `winnow up` ran anyone's controller with no sandbox

**How it showed.** Where namespaces are denied, any `submit` token could run programs with the machine's network and files, after a warning that only the operator saw.

**Found by.** An independent reading of the documents at 8c64a323.

**Cause.** `if-possible` was decided anew by each worker, and the coordinators knew nothing of it.

**Fix.** `winnow up` tries the sandbox before it starts any node. If that works, the setting becomes `auto` for good. If not, the farm must be on loopback, and takes changes only with the operator's own token. An operator who chooses `none` or `user:NAME` may share it. `may_install` and `trust_one_machine` stay on, since a farm on one machine can do nothing without them. At first all the configuration was written anew, which an independent attempt to break the fix found unreadable to nodes that were still running. Only those two settings are now written.

**Cost.** A shared farm with no sandbox needs one edit of `worker.json`.

**Test.** `tests/farm/operate/test_up_without_a_sandbox.py`.
