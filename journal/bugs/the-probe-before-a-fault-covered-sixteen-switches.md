# The probe before a fault covered only sixteen switches

**How it showed.** On a ring of 40, a toy stopped reading from two switches after their link failed, as a controller with a thread for each switch might. A restart followed, and `record` exited with 0.

**Found by.** Its author, while reading the code for other cases.

**Cause.** [The probe before a fault](a-restart-wiped-out-a-deadlock.md) went out on a replica's first 16 connections only, since hundreds at once would hold its heartbeats up.

**Fix.** It goes out on every connection, 16 at a time. The next 16 follow once those have been read.

**Test.** `tests/testbed/test_deadlocks.py::test_a_restart_does_not_hide_the_deadlock_of_one_switchs_thread`.

**Cost.** Each group of inputs with such a fault waits for it: 0.1 s with 400 switches and three replicas on one core, and 0.02 s with 64.
