# A move that a handover lost counted as the recorded bug

**How it showed.** One of 25 results of Heron [also failed on the correct build](../one-explanation-for-all-replays.md#fuzzed-failures). That result had not been kept.

**Found by.** An audit of the fuzzer's failures.

**What was tried.** The same seed gave a failure of the same bug: replicas are cut off and healed, and hosts move in between.

| On the correct build | Failed |
|---|---|
| a new result of that failure | 0 of 30 replays |
| the fuzzer, with the same options | 0 of 4 runs of 60,000 events |
| a fault of a replica, its recovery, and then a move to one of its switches, with 42 different timings | 3, of which 2 would have counted as the recorded bug |

**Cause.** A replica that comes back takes its switches over again. For a moment the old master has stepped down, and the switch still sends announcements only to it.
The fuzzer therefore waits before it moves a host. A search drops such waits, and the lost move then has the symptom of every bug that forgets a move.
A move was marked as unheard if its master was deposed, but only if no input of that group could explain an election. The recovery explained it.

**Fix.** Only what comes after the move counts. If no fault was in force when the host moved and none has come since, a deposed master marks the move, and such a replay is a miss.

It is not proved that the lost result had this cause. It is the only way that was found to make that build fail in that manner.

**Test.** `test_a_move_that_is_lost_while_a_healed_replica_takes_its_switch_back_is_marked` in `tests/testbed/test_unheard.py`.
