# Replaying beside a store

**The problem.** Replay was sound where a race is between OpenFlow messages, and poor beside a replicated store. On five of OVN's failures, as the fuzzer found them, a plan had 4,064 orderings on average,
61% of those that came into play were given up, and the bursts took 2.5 times as long as in the recording. Four of the five came back with their orderings, and all five with none.

There were three causes, and a fourth that showed only when each rule was measured.

## 1. Every message looked alike

A message's kind was its first word that not all messages have. In OVSDB that is `method`, `result` or `echo`. One profile served all ports, so a binary port beside a JSON one had no kinds at all.

| Option | Why, or why not |
|---|---|
| Let the target file say where each protocol has its type | Exact, but one more thing for a user to get right. Not built |
| In JSON, take the first string value | It needs no learning. But the order of keys is arbitrary, and a sender's name or a database's would do as well. Not built |
| In binary, take the byte that best foretells the size | A length field does that best. Not built |
| **Look for a tag, for each port and sender** | Chosen. In JSON it is the outer field whose value says most about the other keys. In binary it is the first byte that goes back and forth among a few values, and is neither a counter nor a length |

With no knowledge of any of them, that finds OVSDB's `method`, ZooKeeper's types on its client and quorum ports, and the types of etcd's Raft messages, if their port has `http1` framing.
ZooKeeper needed one more step. Its header begins with a counter, which is negative in a ping or a watch event, so the first tag is only a sign. The search goes on behind a byte of 00 or ff.

**What failed.** We tried to read etcd's Raft port as `opaque`. It mixes two binary formats with HTTP's text, and the "kinds" were lengths and counts of entries. Such a port stays unreadable, and is all chatter.
And a selector's `offset` first counted from the start of a chunk, whose length is written as text, so that it moved by one in a chunk of over 255 bytes. A test with made-up protocols caught that.

## 2. Orderings named conversations that were chance

Which member leads a store is chance, and so is the member that a client calls. An ordering named both ends, and so mostly waited for a pair that was not talking.

Now a fingerprint keeps a replica's number only where a replay knows who plays which part: at the controller, and at a machine that is no replica. The other end is named by its process, which also tells a call from its answer within one replica.
Messages between the members of a store are awaited but never held on a guess, and on a client's connection only the first message after an input is held, since the others wait behind it.

**Faults follow a store's leader,** if a state pattern has `role = true`. It is not set for Osprey, where each controller calls its own member only, and a fault of that member matters because of its controller.

**A trial that did not pay.** `bench/alternatives/steered_clients.py` puts each client through to the very server that it had in the recording. On 12 of Gannet's tuning traces that gave 14 hits in 24, against 7 in 12 without.
We had expected far more. Gannet has other choices besides: which controller leads the cluster differs from run to run, and so does the order of its queues after a fault.

## 3. A replay took longer than its recording

| What was stretched | Why | Now |
|---|---|---|
| the time after a command | a wait was measured from the command's start, and played from its end | a trace records how long each input took |
| a long wait | an event at its end got as long again to come, in case its timer was slower | a line that waited for a time goes in after that time |
| the wait of an aimed line | it was counted in the limit for the event too | it counts once |

Is it right not to wait for a slower timer? On the last two bursts of 92 failures of Kestrel and Heron, 184 replays of 276 hit with the strict limit, 178 with the lenient one, and 179 before any of this.
But that average hid a loss. One whole trace of Kestrel heals a partition just after an election, and hit 26 times in 32 with the strict limit, against 32 before. So the election of a master is still given its time, and that trace is back at 32.

Most of what is still given up on Osprey is a count, as in "the second transaction". We tried not to count, and to give a count no allowance: 12 hits in 20 and 6 in 12, against 18 in 20. Counts stay.

## 4. What each rule is worth

`python -m bench.replaying.rules run --last-bursts 2`, on 8-core VMs, with a core for each replay. Kestrel and Heron have 78 tuning failures of their ten bugs that are races, five replays each. Osprey has 13 of `early-repair`, four each.
A difference is the mean over the traces, with its standard error.

| Left out | Kestrel and Heron: 76% hit with all rules | Osprey: 35% | Verdict |
|---|---|---|---|
| `aim` | -8 ± 3; five traces are lost | | stays |
| `after` | -6 ± 3; four are lost | | stays |
| `before` | -5 ± 3; four are lost | -2 ± 13 | stays |
| sequels | -3 ± 2; two are lost | | stays |
| `ending` | -1 ± 2; one is lost | | stays |
| `late`, after a crash | +2 ± 2 | -15 ± 8; two are lost | stays |
| **races at a replica** | -2 ± 2 | **+40 ± 11** | **deleted** |
| **learned delays** | +2 ± 2 | +4 ± 4, with sequels and short waits | **deleted** |
| races that a line decided | +1 ± 2 | -2 ± 3 | stays: [it was made for traces](late-messages.md) that went from 0 of 8 to 7 of 8 |
| traps narrowed to their victim | +1 ± 2 | | stays, unproven |
| `wait`; `pace` | 0 ± 2 each | | stay: two bursts are too short to show them. Faucet's whole traces hit 5 times in 24 without time, and 10 with it |
| races at a switch | | | 8 in 24 on Faucet without it; [deleted later](steering-timers.md#last-writers-without-the-roots-in-the-way) |
| all, but for the recorded times | -17 ± 4 | | |

**The rule that ordered deliveries to a replica did harm.** A trace has the order in which Winnow wrote to the sockets. The replica may have read them the other way round, and the rule then enforced the very order that is sound.
It also made a third of all orderings. Where such an order matters, the search finds it from hits and misses. The race of `stale-reply`, which it was extended for, still comes back 8 times in 8 from its script.

**`late` can hold the wrong request,** if the crash came in the middle of a handshake: the answer that it holds is then one that the replica had to have read. One of Osprey's traces came back with no orderings, and never with them.
Holding the handshake's next request mended that trace. On 34 other traces it gave 135 hits in 204, exactly as many as before, and fewer on Osprey, so we took it out again. So orderings can still do worse than none on a single trace.

## The figures

Whole traces on fresh seeds, as the fuzzer found them, with idle time skipped and a core for each replay: `python -m bench.found collect`, and then `python -m bench.replaying.rules run`. "Before" is the same build with the
`derive/` and `learn/` of commit 463f99f. Faucet ran on a busy machine, and the others on 8-core VMs.

| | Traces | Came back: before | With no orderings | Now | Orderings | Given up | Bursts stretched by | Outages much longer |
|---|---|---|---|---|---|---|---|---|
| Kestrel, seeds 3001 to 3040 | 38 | 108/114 | | 106/114 | 772 to 544 | 13% to 13% | 1.10 to 1.07 | 151 to 132, of 5,200 |
| Heron, 3001 to 3032 | 16 | 47/48 | | 45/48 | 1,098 to 791 | 11% to 10% | 1.08 to 1.03 | 79 to 36, of 2,435 |
| Osprey, 4001 to 4040 | 40 | 53/80 | 51/80 | 58/80 | 689 to 366 | 28% to 18% | 1.19 to 1.12 | 148 of 1,504, to 115 of 1,585 |
| Gannet, 4001 to 4020 | 8 | 9/16 | 9/16 | 12/16 | 457 to 235 | 55% to 13% | 1.27 to 1.09 | 73 to 19, of 242 |
| OVN, 3001 to 3020 | 12 | 8/12 | 9/12 | 9/12 | 3,912 to 437 | 62% to 7% | 1.60 to 0.97 | 132 to 4, of 177 |
| Faucet, 3001 to 3012 | 6 | 6/24 | 7/24 | 10/24 | 631 to 558 | 18% to 20% | 1.00 to 0.99 | 21 to 22, of 632 |

- **The cost of orderings fell far more than the hits rose.** No difference in hits here is beyond chance, and every controller beside a store is still well short of 95%.
- Long traces were left out: over 700 inputs for Kestrel and Heron, and over 250 or 300 for Gannet, OVN and Faucet. Gannet's fuzzing was stopped after 200 s, which favours early failures.
- An outage is much longer if it lasted 1.2 times as long and 50 ms more. Those that we looked into ended with a line that was aimed at a heartbeat, or that waited for a message which did not come.
- Kestrel and Heron have four hits fewer. Their misses are in five traces, each of which misses with the old rules too. The trace that led to the rule for elections is one of Kestrel's 38.
- Faucet's row still had the rule for races at a replica.
- Following a store's leader made no difference on Gannet: 12/16 without it. It should matter once inputs are pruned, which we did not measure. The fuzzer found only three failures of OVN's Raft in 20 runs, and they were not replayed.

## Two wastes in a settle, and a majority

A settle waited `startup` for a process that did not get ready, and then four times `grace` for the same process. It now gives up after the first. And it awaits no takeover after a partition of the master that lies across no connection of the run.
It still waits all of `grace` when the store beside the master is killed and no takeover follows, since it cannot know that none will.

We also built two log patterns with which a process leaves and joins its cluster, so that Winnow could count a majority by members, and took them out again. While a change is under way nobody knows whether it has been committed,
and two states cannot say that. [OVN's own checks](ovn.md) can ask the database.

## What is left

[Deciding elections](deciding-elections.md) continues this entry. It measures each rule again, and deletes several that stay here.

- Nothing decides an election: not a store's, and not that of Gannet's controllers. That is most of what separates Gannet from its aim.
- A fault of a store's member does not follow the client that is connected to it.
- The fuzzer aims at a store's members by number, and its signs do not know the tags of binary messages.
