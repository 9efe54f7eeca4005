# One causal graph

**The problem.** [The first gate](gated-replay.md) brought scripted failures back nearly always, and those that the fuzzer found far less often: 118 of 140 whole
replays on the sample controller, 27 of 50 on a controller on etcd, and 11 of 52 on three-replica Faucet. It was five mechanisms and 22 special rules, and 16 of the
rules could be switched off without failing a test. Much of what it enforced could not be written in a scenario, so an export was less dependable than its result,
and a certificate counted only some of it. Commit `4488833` holds it.

**The design.** Replay no longer has a gate of its own. It *compiles* the recording to a scenario, in which every ordering is one written entry, and that is played by
the gate that `record` and `fuzz` use. So an export cannot differ from its result, a certificate counts all that was enforced, and the search drops an edge as it drops an input.
[docs/replay.md](../docs/replay.md) has the rules. All figures here are from 8-core VMs, with each replay confined to one core, unless they say otherwise.

## Why replays missed

We read the old gate's misses on 48 seeds of the sample controller before we designed anything. There were three causes.

1. **Luck in the recording.** Two sockets were written to within microseconds, or an input fell among handshake timers of 1 to 3 ms. The trace held the order of the writes, and the bug hung on the order of the reads.
2. **Another bug came first.** A trace of 300 inputs has many near misses, and any of them ends a replay.
3. **Free choices**: the path, the pace of a timer, the leader.

Only the first is about order at all, and it is better removed than replayed.

## What we tried, in order

Whole traces of the sample controller and heron, on tuning seeds. A change of the gate changes the recordings too, so each row has traces of its own, and small differences mean nothing.

| | Came back |
|---|---|
| the old gate (with some Faucet traces: 103 of 150) | about 99 of 132, 75% |
| the graph alone | 55 to 60% |
| every input waits until the controller is idle, in recording and in replay | 155 of 198, 78% |
| only an input that waits for something does so; the others go in at one instant | 80 of 102, 78%; 9 of the 22 misses were the crash that is planted to be random |
| and learned delays, an early trigger held back, a stricter test for chatter | 80 of 90, 89%; 4 were that crash, 5 an earlier near miss, and 1 a true miss |

So the graph alone was *worse* than the old gate. What paid was one discipline of delivery for all runs. The five near misses are why a long replay now carries on past another violation.

@@FINAL@@

## What each rule is worth

`python -m bench.replaying.rules` leaves out one rule at a time. Each also has a test in `tests/replay/` that fails without it, which we checked by taking each out.

@@RULES@@

## Does the discipline hide races?

@@HIDE@@

## Wrong guesses

- *Every input should wait for idle.* That stretched a run of immediate lines by 1 to 5 ms each, so that batching timers fell inside it, at another place each time.
- *What must be held before an input can be read from what came after it.* Not if the input crashed the replica or cancelled the exchange: then the message that mattered is never sent. Hence sequels.
- *A recording ends with a settle.* One that is cut short by a crash does not, and its holds were lifted at once. A scripted race on the etcd target went from 0 of 4 to 6 of 6 when they were kept.
- *Which replica gets a switch on the etcd target is chance.* We built a rule for that, and took it out: the shares are fixed at start-up.
- *What is regular over all switches is chatter.* At 400 switches, enough of anything looks regular when it is pooled.
- *Tie each message to the one just before it.* Where that was the second backup's ack, which cannot be told from the first, the tie was dropped, and the chain broke at the very place where `lost-update` is decided.

## What is left

- The etcd target: the order of commits inside the store, and which member leads it, are not steered.
- Inputs follow roles, but not paths.
- The fuzzer aims inputs and holds messages, but draws no orderings of its own, though a scenario can now say them.
- The last writer to a switch is ordered by each writer's first wave only. That is enough for the scripted Faucet case (4 of 4), and crude.
- Nothing carries a replay past a crash, so a bug that crashes at random spoils the replays of others until the search has cut its inputs away.
