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

Three later changes have entries of their own: [late messages](late-messages.md), [the clock](racing-only-when-idle.md) that Faucet runs on, and carrying on. That last one
starts a crashed replica again in a long replay, and overlooks another violation until it is mended. Five tuning traces whose misses were all of that kind went from 9 of 15 to 15 of 15.

## The figures

216 failures as they came, from seeds 2001 up, with replay and the search as in commit `70ace3d`, but for one line of `steadying.py`. Each replay had one core of an 8-core VM.

```text
python -m bench.found collect out/found --seeds 2001-2072 --subjects kestrel16
    likewise kestrel400 to 2024, heron to 2080, osprey to 2040, faucet to 2032
python -m bench.found replay out/found --times 3
python -m bench.found minimize out/found --options='--max-seconds 900'
    osprey with 1500; faucet with 1200 and --cores-each 4
python -m bench.found tables out/found
```

Eight failures of bugs that were planted to be random are left out. A miss of the aim is in bold.

| | Sample, 16 switches | Sample, 400 | Heron | These three (aim) | etcd target | Faucet | These two (aim) |
|---|---|---|---|---|---|---|---|
| Failures | 66 | 20 | 55 | 141 | 40 | 27 | 67 |
| Whole replays that hit, at `4488833` | 73/96 | 12/18 | 48/66 | 74% | cannot run it | 5/21 | |
| Whole replays that hit | 193/198 | 53/60 | 140/165 | **91%** (97) | 102/120 | 30/78 | **67%** (85) |
| Certified | 66/66 | 19/20 | 51/55 | **96%** (99) | 33/40 | 2/8 | **73%** (90) |
| Results back in 18 of 20 | 65/66 | 19/19 | 47/49 | 98% (95) | 29/33 | 1/2 | 86% (85) |
| Exports that fail in 4 of 5 | 64/66 | 18/19 | 46/49 | 96% (95) | 29/33 | 1/2 | 86% (85) |
| At most 4 orderings | 64/66 | 19/19 | 51/51 | 99% (95) | 26/33 | 0/2 | **74%** (85) |
| Hits with the bug off | 0/195 | 0/57 | 3/141 | **3** (none) | 1/99 | no mended build | **1** (none) |
| The result is of the recorded bug | 60/63 | 19/19 | one bug a run | | 32/33 | | |
| Replays in a search: median, most | 60, 248 | 62, 158 | 62, 229 | | 46, 297 | 179, 201 | |

- **The time limits decide much.** Of the 18 failures that were not certified, 16 ran out of time, as had all nine results of the last two targets that have more than 4 orderings. One never came back. One
  ended in an internal error, which `98c61bb` mends; the same mend was put on the machines nine minutes into the run.
- **Only 8 of Faucet's 27 were searched,** the two lowest seeds in each block of eight. With all 27, the last column would be far worse. The machines were given up before one Faucet trace had been
  replayed and two of Heron's results had been audited.
- **The old build cannot read new traces,** so it fuzzed its own, on the first seeds of each range, with its own targets and `bench/` copied in. Its Faucet ran on the clock that is always fast.
  Two of its traces were still being replayed at the end, and are left out.
- **Hits with the bug off.** Three are one false result on Heron: a host moves and the master is killed at that instant, which no controller survives. Commit `7c41d9c` mends
  that. The recording itself fails with no planted bug too. The fourth is a result on the etcd target that kills two replicas and holds the watch. It hit once in 3, and then 0 times in 10; we do not know why.
- **Four results are of another planted bug** than the recording's notes blame.
- **Four exports never failed though their results always did.** They showed two faults of the export, both mended since: its settles were more patient than the replay's (`14302ef`), and it named replicas
  by the recording's master (`1c02b9a`). All four then failed every time, in 3 to 5 runs each. The table is from before.

### Why Faucet misses

Nearly all its failures are one bug: the replicas come to disagree on the stack's root, and a mix of their writes then makes a loop. Each replica looks at its root's health on a timer of its own, every 10 to 12 of its seconds at random.
In about half of the tuning traces they fell out because a root was unwell for less than that, so that only some of them noticed. No order of messages decides which. In the others a restart set them apart, and those come
back more often. The scripted case in which the last writer decides comes back 5 times in 5.

Its searches are also slow: a replay takes 15 to 70 s, a trace has hundreds of inputs, and the cause is spread over bursts that need time between them.

### The scripted corpus

`python -m bench.replaying run --one-core --own-session`, on seeds 2001 to 2003 (small) and 2001 to 2002 (full), on a machine that other work shared. These are far fewer runs than [the first gate had](gated-replay.md#the-figures).

| | Aim | Small | Full |
|---|---|---|---|
| The whole trace comes back | 95% | 27/27 | 18/18 |
| The cause, with 1% or none of the rest, is wrongly missed | 5% | 0 of 27 | 1 of 36 |
| Reproduced with the bug off (small), or less one input (full) | never | 0 of 27 | 0 of 18 |
| A whole replay's time over its recording's | 1.25 | 1.03 | 1.25 |
| Winnow's own CPU an event | 80 µs | | 54 |

## What each rule is worth

`python -m bench.replaying.rules` leaves out one rule at a time. Each also has a test in `tests/replay/` that fails without it, which we checked by taking each out.

The last two bursts of 40 of the fresh failures, those of eight bugs that are races, once each, on one core of a shared machine:

|  | heron | kestrel16 | osprey | All | Another violation | Mean s |
|---|---|---|---|---|---|---|
| all rules | 9/12 | 19/20 | 3/8 | 31/40 | 0 | 4.6 |
| no aim | 7/12 | 18/20 | 4/8 | 29/40 | 0 | 4.6 |
| no after | 11/12 | 16/20 | 4/8 | 31/40 | 0 | 4.3 |
| no before | 8/12 | 18/20 | 6/8 | 32/40 | 0 | 4.5 |
| no races | 10/12 | 16/20 | 3/8 | 29/40 | 0 | 4.3 |
| no written races | 11/12 | 16/20 | 5/8 | 32/40 | 0 | 4.5 |
| no late | 9/12 | 18/20 | 3/8 | 30/40 | 0 | 4.5 |
| no wait | 9/12 | 18/20 | 4/8 | 31/40 | 0 | 4.0 |
| no pace | 11/12 | 18/20 | 4/8 | 33/40 | 0 | 4.3 |
| no ending | 8/12 | 18/20 | 4/8 | 30/40 | 0 | 4.5 |
| no sequels | 11/12 | 18/20 | 5/8 | 34/40 | 0 | 4.5 |
| no learned delays | 11/12 | 18/20 | 4/8 | 33/40 | 0 | 4.5 |
| traps as written | 9/12 | 18/20 | 6/8 | 33/40 | 0 | 4.5 |
| short waits kept | 11/12 | 18/20 | 4/8 | 33/40 | 0 | 4.5 |
| no aim nor after | 6/12 | 1/20 | 3/8 | 10/40 | 0 | 3.6 |
| no order | 6/12 | 0/20 | 4/8 | 10/40 | 0 | 3.6 |
| no time | 9/12 | 18/20 | 3/8 | 30/40 | 0 | 3.6 |
| no waiting for idle | 10/12 | 18/20 | 4/8 | 32/40 | 0 | 4.6 |
| timing alone | 8/12 | 14/20 | 2/8 | 24/40 | 1 | 11.4 |

**Only the groups can be told from noise here.** Without both rules that make an input wait, three quarters of the failures are lost, which is worse than going by the recorded times alone. Either of the two stands in for the other.
No single rule moves the count by more than the three or so that chance does, so this table does not show that each earns its place. For the newer ones, [the traces that they were made for](late-messages.md) do. For the others
there is only their test, and a measurement with ten times the replays may well let some of them go.

## Wrong guesses

- *Every input should wait for idle.* That stretched a run of immediate lines by 1 to 5 ms each, so that batching timers fell inside it, at another place each time.
- *What must be held before an input can be read from what came after it.* Not if the input crashed the replica or cancelled the exchange: then the message that mattered is never sent. Hence sequels.
- *A recording ends with a settle.* One that is cut short by a crash does not, and its holds were lifted at once. A scripted race on the etcd target went from 0 of 4 to 6 of 6 when they were kept.
- *Which replica gets a switch on the etcd target is chance.* We built a rule for that, and took it out: the shares are fixed at start-up.
- *What is regular over all switches is chatter.* At 400 switches, enough of anything looks regular when it is pooled.
- *Tie each message to the one just before it.* Where that was the second backup's ack, which cannot be told from the first, the tie was dropped, and the chain broke at the very place where `lost-update` is decided.

## What is left

- Timers are not steered. [A trial](steering-timers.md) shows that they can be, and that Faucet also needs its last writers put in order.
- Which member leads a store is not steered, and a line that waits in vain for an election goes in late.
- Inputs follow roles, but not paths.
- Whether waiting for idle hides some races from the fuzzer was not measured.
- `replay/` is no smaller than it was: 3,300 lines against 3,100, and the gate's 900 besides. Its longest file has 200 lines, and not 344.

## A result that did not travel

In one run of the test of large builds, on a busy machine, a certified result of the scripted `takeover-gap`, with three orderings, then missed three replays of three that ran side by side.
Every awaited event came in its order. The result was not kept, so the cause is unknown; its race is with an election's timer. For a while that test used a bug that is no race, which only hid the miss.
It has its race back, and [a likely cause is known](hunting-false-answers.md#a-certified-result-that-missed-three-times).
