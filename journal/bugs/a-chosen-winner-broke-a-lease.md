# Choosing the winner of an election made sound controllers fail

**How it showed.** [Deciding elections](../deciding-elections.md) admitted one failure in 78 sound runs: a hurried replica took its live peers for dead. Reading the rules showed a worse case, which a toy then confirmed.
Its leader gives up after 17 s with no answer, and its follower takes over after 20 s. With the leader cut off and the follower chosen to win, both led at once after 14 s. A replay writes such orderings by itself, in a certificate too.

**Found by.** The project's own earlier notes.

**Cause.** The winner's clock ran eight times as fast, and the leader's was left alone. A lease is safe only if the holder's clock is no slower than its rival's.

**Fix.** No clock is hurried while the leader is in service. While a leader that is cut off still lives, the winner's clock is hurried only until it has made up for the time that it lost, and from then on its rivals are slowed.
That counts [from when it could last hear from the leader](a-winner-made-up-for-time-from-before-the-lease.md). So no clock gains on the leader's monotonic clock or on the time of day while the lease runs out, and the leader may time its lease by either. Such an election is slower, so its winner is favoured for all of `grace`, and not for an eighth.

A first mend let the leader's monotonic clock keep pace with the winner's. A leader that timed its lease by the time of day was still overtaken.

**What is left.** An ordering of the timers of all processes, which a replay writes for a slow restart, slows every monotonic clock while a process is busy, a leader's too. A lease on that clock then lasts longer by the time of day, by at most the length of the restart.
A leader is known only if it is the master of the switches or has a declared role. And replicas that compare their monotonic times with each other work only on one machine.

**Test.** `tests/replay/test_leases.py`.

**Cost.** An ordered election after a pause or a partition takes longer, since the rivals' slow clocks delay their votes. After a partition with a `wait` of 0.2 s, Kestrel's took about 270 ms before the second mend, and take about 550 ms now.
Whole traces of fresh failures of Kestrel's came back 36 times in 45 before it, and 36 times in 46 after it. That was not measured for any other controller.
