# An early call to a peer was refused

**How it showed.** Once in a full run of the tests, a correct toy died as it started, since a peer had refused its call. Winnow also warned that a caller "could not be told".

**Found by.** The test suite, in `test_in_a_shared_network_a_partition_that_cannot_stop_datagrams_costs_the_verdict`.

**Cause.** A call to a process that is starting should wait. But Winnow listened for each process only after it had started it, one after another. If Winnow lost its core in between, replica 0 called replica 2 too soon. The warning was for its call to replica 1, which Winnow took after the caller had died. The shared network was no part of the cause, so any test of several toys could fail. The same held for the processes of one machine at a restart, where the exit counted as a crash.

**Fix.** Winnow listens for all the processes that it is about to start before it starts the first. A call to one that still waits for its `needs` is refused, as on a real machine.

**Measured.** With Winnow stopped for 0.15 s at random moments, 20 of 30 such runs failed in a shared network, and 2 of 10 in private ones. Now none of 40 does.

**Test.** `test_a_call_to_a_replica_that_winnow_is_about_to_start_is_not_refused`, `test_a_call_between_processes_that_restart_together_is_not_refused`.
