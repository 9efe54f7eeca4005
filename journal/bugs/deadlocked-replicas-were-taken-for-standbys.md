# Deadlocked replicas were taken for standbys once their switches had connected anew

**How it showed.** All three replicas of a toy deadlocked, the switches rebooted, and `record` exited with 0. The target checked only `crash`.

**Found by.** An independent check of a fix.

**Cause.** [The probe for a deadlock](a-restart-wiped-out-a-deadlock.md) excused each replica of a cluster that had spoken on none of its connections, since it might be a standby. It did so even if that was true of them all.

**Fix.** A replica may be a standby only if the controller had one when its start-up ended. Even then, some replica must read.
One rule now holds for a cluster and a lone replica: new connections must be read, unless another machine is out, for which a sound replica may be waiting.

**Test.** `tests/testbed/test_deadlocks.py::test_new_connections_do_not_make_standbys_of_deadlocked_replicas`.

**Cost.** If every replica serves the switches at the start, one that later listens but accepts none gets no verdict, even if it means to stand by.
A lone replica that deadlocks, and whose switches all connect anew, is no longer noticed while another machine, such as its store, is out. That is part of [the open case](a-restart-wiped-out-a-deadlock.md).
