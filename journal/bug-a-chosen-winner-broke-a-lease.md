# Choosing the winner of an election made sound controllers fail

**How it showed.** [Deciding elections](deciding-elections.md) admitted one failure in 78 sound runs: a hurried replica took its live peers for dead. Reading the rules showed a worse case, which a toy then confirmed.
Its leader gives up after 17 s with no answer, and its follower takes over after 20 s. With the leader cut off and the follower chosen to win, both led at once after 14 s. A replay writes such orderings by itself, in a certificate too.

**Found by.** The project's own earlier notes.

**Cause.** The winner's clock ran eight times as fast, and the leader's was left alone. A lease is safe only if the holder's clock is no slower than its rival's.

**Fix.** No clock is hurried while the leader is in service. The clock of a leader that is cut off keeps pace with the winner's, from the moment at which that has caught up with it. So the leader has counted as much time at the takeover as it had in the recording.

**One case is still open.** A leader that times its lease by the time of day, while the others use the monotonic clock, can still be overtaken. Two mends were thought through, and neither was built.
To hurry that leader's time of day too would break every controller whose replicas compare theirs. To hurry nobody while a leader lives would leave each election after a partition or a pause to chance again.

**Test.** `tests/replay/test_leases.py`. Its last test shows the open case, and is expected to fail.

**Cost.** None that was measured. The named replica won 40 of 40 elections of Kestrel's and 36 of 40 of etcd's. Of 17 fresh failures of Kestrel and Heron that have such orderings, 48 of 51 whole replays came back, both before and after.
