# Sound replays that were thrown away as frozen

**The problem.** Five of six whole replays of Faucet, each on one core, were inconclusive: "Winnow was frozen". Nothing else ran on that core.
An independent check timed the spells. They lasted 0.3 to 0.4 s, during the warm-up, and Winnow got 0.01 s of CPU in each.

**The cause.** Three busy replicas should leave Winnow a quarter of a core, and not a thirtieth. But Linux shares a core out by session, and divides a session's share among all the cores on which it has work.
Each replica has a session to itself. Winnow was in the session of whoever had started it, with many other runs on other cores. So it lost its own core to its own replicas, the more so the busier the *other* cores were.
Searches and workers already give each replay a session. A single `winnow replay`, the Python API and the benchmarks do not.

That wait was then called a freeze, whose harm is that heartbeats stop. Faucet's replicas never talk to each other, so there were none.

**Measured** with `python -m bench.replaying.sessions TRACE`: three replays, each alone on its core, with 16 busy loops of the same session on a fourth core. The traces are of the new seeds 13001 to 13003, and the variants took turns.

| Thrown away | 13001 (a loop) | 13002 (no violation) | 13003 (a black hole) |
|---|---|---|---|
| As it was | 3 of 3 | 3 of 3 | 3 of 3 |
| Only a session for each replay | 0 of 3 | 0 of 3 | 0 of 3 |
| **Only the rule below** | 0 of 3 | 0 of 3 | 0 of 3 |

With the rule, the loop came back in 2 of 3 replays, and the black hole in none. This counts replays, and does not make Faucet's bugs come back more often.

**Chosen.** A spell in which Winnow was ready to run, and waited for a core, is no freeze unless the run has had a connection between the controller's processes. It is still a lag, which voids a hit if other programs crowded the run or something unprovoked happened.
A spell in which Winnow was stopped, or slow by itself, is a freeze as before, since the switches' echoes may then be late by any amount. Reading the kernel's count takes 15 µs, every 30 ms at most, and ends with the first such connection.

| Not chosen | Why |
|---|---|
| A session for every run | It proves the cause, but a library cannot take its caller out of its session, and a command that leaves its own loses Ctrl-C |
| Excuse every stall before the first input | With heartbeats, such a stall is a partition, which can bring an election that [causes a false hit later](long-turns.md) |
| Ask only whether a connection is open at that moment | Replicas may make a new connection for each heartbeat |

**What is left.** A controller with heartbeats that is replayed on one core, from a session that is busy elsewhere, is still frozen, and rightly not counted. `--jobs 2` or `setsid` avoids that.
