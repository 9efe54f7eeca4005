# A replica with a ticking main loop was taken for deadlocked on a large network

**How it showed.** A sound toy read all its sockets every half second, with a `grace` of 2 s. On 300 switches, no run with a restart had a verdict.

**Found by.** An independent check of [a fix](the-probe-before-a-fault-covered-sixteen-switches.md).

**Cause.** The probes go sixteen at a time, each batch after the last was read, and all the batches shared one time limit.

**Fix.** The limit begins anew if a batch was read within it.

**Test.** `tests/testbed/test_deadlocks.py::test_a_replica_that_reads_only_at_each_tick_is_not_deadlocked_on_a_large_network`.

**Cost.** On more than sixteen switches, a deadlock may be waited for twice as long, once in a run.

## So it was under a stream of inputs

With a link that flapped faster than it ticked, and then a restart, the same toy "had read nothing for all of `grace`". [Each look](a-deadlock-between-two-settles-went-unseen.md) asked only whether something was unread. It now asks whether what was unread at the first look still is. `test_a_replica_that_always_has_something_new_to_read_is_not_deadlocked` shows it.
