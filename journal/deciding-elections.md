# Deciding elections

**The problem.** Which replica wins an election depends on whose random timer fires first, and a replay left that to chance. So after the first failover a recorded fault often hit a replica in another part.
A second race with timers showed once we compared replays with their recordings: a restart takes as long as the machine needs, while the lease of the dead process runs out on time.

**The choice.** Each of the target's processes has a monotonic clock of its own, whose speed the timekeeper can change, and an ordering says whose timer fires first. [Time](../docs/time.md#deciding-an-election) is the user's page.

## How to make one timer fire first

| Option | Why, or why not |
|---|---|
| Do not wake the rivals when their waits are due | It needs no clock. But a program that is woken by any message reads the clock, and runs its due timers. Not built |
| Hold the rivals' requests for votes | A rival has voted for itself by then, and its later vote waits behind the held request. Not built |
| Only slow the rivals' clocks | A member of Raft gives no vote until its own clock says that the leader has been silent long enough. So the election comes as many times later. Not built |
| Only speed the winner's clock up, from the fault on | The trial's way. Without that rule of Raft, the election comes eight times too early, and inputs that fell into the outage fall after it. Not built |
| **Slow all followers until the recorded moment, and then speed the winner up** | Chosen. It gives both the winner and about the recorded time |

The followers first waited at half speed. etcd's elections then took 947 ms, against 556 when left alone, and one of Kestrel's came too late for the `heal` that followed it. At two thirds they take 763 ms.
But two thirds is too fast where *no* election is to come, as a test showed, so that case keeps half speed.

`python -m bench.replaying.elections`, with the bugs off, 60 failovers each, on one core of a busy machine:

| The named replica wins | Left to chance | Ordered | Ordered, in real time |
|---|---|---|---|
| Kestrel | 34, after 300 ms | 60, after 295 ms | 60, after 288 ms |
| etcd | 29, after 572 ms | **48**, after 763 ms | **51**, after 789 ms |

Osprey's etcd counts its timeout in five to nine ticks. We take the losses to be the one case in five in which the rival has drawn five: it then stands for election at the very tick at which it would first give its vote, and no speed of a clock can part the two.

## Why a sound controller does not fail

| Danger | What prevents it |
|---|---|
| Replicas compare the time of day. Heron stamps its facts and its generation ids with it | Only the monotonic clock changes its speed. It is never brought back into step, since no two machines can compare theirs |
| A leader outstays its lease, or ends its clients' leases early | A leader's clock is left alone |
| A fast clock times a request out while its answer is being computed | No clock is fast while any process is busy. The rivals are slowed instead |
| The controller gets less than `grace` | `grace` is lengthened by what one clock has gained on another |

**We were wrong twice.**

- *ZooKeeper.* Its winner is chosen by its log and its number, and the wait between its tries doubles up to a minute. The favoured member raced through those doublings, and the next leader came after 51 s instead of 0.6.
  That is why `grace` is lengthened by what a fast clock gains too, and why a role can say `timed = false`. Gannet's one alarm with the bugs off had no such ordering, but looks the same: a member that looks for a leader
  alone for long backs off as far, and its peer's answers keep restarting its wait. That is ZooKeeper's own behaviour, a back-off of up to 60 s cannot fit in a `grace` of 60 s, and it is not mended.
- *Heron.* `python -m bench.replaying.soundness` replays found failures on the sound build, with an ordering of timers drawn at random on every fifth input, besides the derived ones. Once, a replica that was hurried while
  nobody had failed took its live peers for dead, and a host's only announcement was lost in that takeover. So an ordering where no election is due acts like a fault. Heron loses such a move in any takeover, and a move that
  nobody could hear never counts as the recorded bug. Now a move during a hurried clock is marked in the same way.

| Replays with a violation, on the sound build | With no ordering of timers | With them |
|---|---|---|
| Kestrel | 0 of 23 | 0 of 23, with 510 orderings |
| Heron | 0 of 12 | **1** of 12, as told above |
| Osprey | 0 of 34 | 0 of 34, with 408 |
| Gannet | 0 of 9 | 0 of 9, with 120 |

A thirteenth trace of Heron's failed both ways, because the bench had left its bug on. That was mended in the bench.

## Restarts

Most of Osprey's misses were of one kind. A controller restarts in 1.2 s and finds its old lease of 2 s alive, which is the bug; in the replay it took 1.7 s, and the lease was gone. The same ordering mends that:
once the recorded time of a restart is over, every clock runs at an eighth while any process is busy, until the controller speaks to a switch. It does nothing for a replay that restarts *faster* than its recording.

## What each rule is worth

`python -m bench.replaying.rules run --last-bursts 3`, on 95 tuning failures of Kestrel and Heron that are races or timers: 5,491 replays, about 260 for each row. Osprey has 35 failures and about 45 replays a row, of two bursts.
A figure is the difference from the mean of all rows, in points, with its standard error. "All rules" is itself +1.6, which shows the noise.

| Change | Kestrel and Heron | Osprey | Verdict |
|---|---|---|---|
| no orderings at all | -34 ± 5 | -10 ± 8 | |
| an aimed line waits for nothing but its aim | +3.0 ± 1.7 | -3 ± 5 | **adopted.** It replaces the next two rules |
| do not hold an aim that comes early | +1.5 ± 1.5 | | **deleted** |
| do not spare an aimed line the messages that were sent with its aim | +3.4 ± 1.2 | | **deleted** |
| no sequels, which held a message that was due but never sent | +0.4 ± 2.1 | +1 ± 4 | **deleted.** A peer's immediate answer to work still counts as work |
| count events from the line before, and no further back | -0.7 ± 1.5 | | **deleted** |
| drops and holds as they were written | -0.3 ± 0.9 | | **deleted for holds.** A drop still loses the same message, since a controller may shuffle its flow-mods |
| `ending` without the witness's inputs | -2.9 ± 2.3; five traces are lost | | stays |
| no races that a line decided | -2.3 ± 1.6; one is lost | | stays |
| no `late` after a crash | +1.4 ± 1.1 | -5 ± 6, and -15 ± 8 [before](replaying-beside-a-store.md) | stays |
| no counts, as in "the second update" | 0.0 ± 1.8; one is lost | -5 ± 5 | stays, **unproven** |
| always name both replicas of a message | -0.8 ± 1.1, with 15% more orderings | | stays, for the smaller results |
| no `pace` | +0.6 ± 1.5 | | stays. Three bursts are too few to show it; see the whole traces below |
| no elections | -0.7 ± 1.4 | -1 ± 5 | stays, by the whole traces below |

These did not help, and were not built: waiting only for the last event before a line, or only for recent ones; keeping every short wait; leaving an aim as it was written; and giving an ordering up by the clock and not by idle time.

A rule may matter only once inputs are pruned. So 36 of those failures were also minimized with and without the sequels, the two rules for aims and the narrowed holds, on one core for 200 s. Without them 32 were certified, in 3,191 replays, and with them 30, in 2,853.
Orderings that were proposed from the difference between hits and misses are gone too, since [the search](one-loop.md) had no use for them.

## Where replays still part from their recordings

We compared some thirty misses of whole traces with their recordings.

| Where they part | Seen on | What would help |
|---|---|---|
| An input must fall within a few milliseconds of a jittered timer that was set seconds before | Kestrel | Nothing from outside. The timer leaves no event to aim at |
| Two threads of one replica race, or a replica reads half of a burst of reports | Heron, Kestrel | Nothing from outside |
| Another replica is next in a switch's queue, since its write reached the store first | Osprey, Gannet | Ordering the clients' writes at the store, which needs to know which writes compete |
| A client reconnects to another member, after another random delay | Gannet | See below |
| A line waits for an event that does not come, and is late | all | Mended for aimed lines. For the others, a stricter limit lost as much as it won |

**Gannet has several such choices at once, and to decide two of them gained nothing.** On six tuning traces, plain replay hit 14 times in 24. With a strict limit on waiting it hit 12 times. With that, each client
steered to its recorded member (`bench/alternatives/steered_clients.py`), and the controllers' queue for the leadership forced into its recorded order, it hit 12 times again. Each change won one trace and lost another.

**A pause was not at once.** A traced process stops only when the timekeeper has passed the signal on, and on a busy machine Heron's other threads read the next input before that. A pause and a move
then came back in 13 replays of 24. A pause now waits until every thread has stopped, which gave 24 of 24. The figures below were taken before this mend.

## The cost of looking for idleness

While Gannet is idle, 120 s of its time take 8.3 s of a core. The timekeeper has 6.0 s of those, nearly all for reading the state of 177 threads before each skip. For Osprey it has 11.3 s of 28.3, about half of that for stopping and resuming threads at their timed waits.
We found no cheaper look that is safe: a thread that has been woken and has not run yet shows nowhere else.

Gannet fell back to real time when those looks had cost 2 s more than had been skipped, which happens early in a busy run, before much has been skipped. But a run in real time has to look too. Now only the looks before a skip count,
and a quarter of the real time is allowed on top. With the first of those two changes, 1 run of 40 still fell back. The second came after that count.

## The figures

Whole traces on fresh seeds, as the fuzzer found them, with idle time skipped and one core for each replay, on 8-core VMs at `f841377`:

```sh
python -m bench.found collect out/found --subjects kestrel16 heron osprey gannet --seeds 5001-5040
python -m bench.replaying.rules run out/found --changes "all rules" "no elections" "no orderings at all" --times 3 -o rows.jsonl
```

| | Failures (over 10,000 events) | Came back | Aim | With no ordering of timers | With no `pace` | With no orderings |
|---|---|---|---|---|---|---|
| Kestrel, seeds to 5060 | 60 (15) | **172 of 180, 96%** | 97% | 56 of 60 | 57 of 60 | 34 of 60 |
| Heron, seeds to 5048 | 37 (17) | **104 of 111, 94%** | 97% | 32 of 37 | 30 of 37 | 20 of 37 |
| Osprey | 40 (7) | **111 of 120, 92%** | 95% | 98 of 120 | | 33 of 40 |
| Gannet | 40 (30) | **24 of 40, 60%** | 95% | | | |

- **Osprey's gain of 11 points is the only one beyond chance.** Three quarters of its failures are the race of a restart with a lease.
- These seeds are not [the last ones](replaying-beside-a-store.md#the-figures), and the fuzzer has changed too. Half of Kestrel's failures are one easy bug. So compare along a row, and not with older tables.
  On the tuning seeds, before the rules for restarts and for aims, the same measure gave Kestrel 324 of 360, Heron 55 of 66 and Osprey 53 of 80.
- Of the traces with over 10,000 events, Kestrel's came back 44 times in 45, Heron's 46 in 51 and Osprey's 19 in 21. One of Heron's misses is of a bug that tosses a coin.
- Orderings did worse than none on one trace of the 137: one of Osprey's hit once in three with them, and in its one replay without.
- Gannet's first 32 traces were replayed a few commits earlier, with the same rules but for a race at the switches that has since been deleted.

### Searches on Gannet

`python -m bench.found minimize out/found --subjects gannet --seeds 5001-5008 --cores-each 4 --options='--max-seconds 600'`, at `f841377`. That is eight failures on four cores, where the aim is for forty on eight.

| | Aim | Measured |
|---|---|---|
| Certified within 10 minutes | 95% | **4 of 8** |
| With at most a dozen events | 90% | **0 of 4.** They have 13, 43, 157 and 185 |
| Back in 18 of 20, in real time | 90% | 19 and 20 of 20, for the two smaller results. The other two were not measured |
| The export fails in 4 of 5 | 90% | 5 of 5, for the same two |
| Hits with the bugs off | none | 0 of 15, over all four |

Time is what is lacking. A replay takes 20 to 50 s of a core, so a search got 33 to 82 of them, and seven of the eight ended because their time ran out. The eighth never saw its failure again.

## What is left

- Gannet. No single choice that we decided moved its rate, so the next trial should first count, over many more traces than six, at which choice each miss parts from its recording.
- A restart that is faster than it was in the recording can beat a lease that it had lost to, and so end in another violation.
- An election of etcd's is a third slower when it is ordered, and one in six goes to the other member.
