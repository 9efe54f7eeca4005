# Long turns on one core

**The problem.** Since [a freeze voids a hit](starved-replays.md), whole traces that were confined to one core came back in
only 83 of 108 replays. The rest were inconclusive: "Winnow was frozen for 0.3 s". A worker has one core.

## What a freeze was

We timed every piece of every slow turn of Winnow's loop. Hardly any was one long wait for the core. Most were a loop
over hundreds of sockets, each of which woke a controller: 300 reads took 120 ms, for 19 ms of CPU. The replicas' heartbeats
stood in that queue, so a long turn really was a partition. Others were full garbage collections, of 100 to 230 ms.
We first took those for slow `connect` calls, and thought the collector dealt with: the parsed trace had been frozen, but
400 switches' tables are built after that.

## Three ways out

| | Whole traces on one core | Under starvation |
|---|---|---|
| as it was | 123 of 162 | |
| the controller at nice 5, its session too | 160 of 162 | with 3 busy loops, 14 of 24 starved replays were called missed (0 of 24 without) |
| void a hit only if the freeze had a visible effect | not measured; `c1e91fb`, which voided none, had 108 of 108 | **10 false hits**, of the 32 crashes below |
| **pass heartbeats on in the middle of a turn** | **162 of 162** | no false hit |

The first two rows are six runs over the same 27 traces (seeds 9211 to 9213), with the old loop. The last is on nine fresh seeds, half
with `--own-session`. All ran 32 at a time on a 32-core machine that ran nothing else.

- **A lower priority** works where the controller is the only rival. Beside other programs it is the controller that starves, and
  Winnow, which judges a run mostly by its own waits, notices less. We saw no false hit from that. It also needs a write to
  `/proc/self/autogroup`, which a whole machine may do ten times a second without privileges.
- **Visible effects** looked safe, since all five known false hits had crashed before the first input. That was an accident of how
  hard they were starved. With less, the election comes after an input, where nothing marks it as unprovoked.
- **Chosen:** the wires between replicas are *urgent*, and every long loop serves them each 30 ms. A shorter turn runs in
  just the order that it did before. No full collection runs while the controller does. And `winnow minimize` gives each replay a session, as a worker does.

A freeze is now a quarter of a second in which *heartbeats* were not served, and still voids every hit. It is also measured
more strictly: time between two turns used to escape. A long turn with no freeze is a *lag*. It voids a hit as before, unless Winnow
waited for a core no longer than the run used one, and nothing odd was seen. That is the one case that the old rule voided and the new one does not.

Our first bound for that was "no longer than the controller ran", which in theory cannot be passed by a run that has its core to
itself. On a virtual machine that lost a sixth of its time to its host, all of 20 such runs passed it or froze.

The losers are in `bench/alternatives/`, as `humble_controllers.py` and `visible_effects.py`.

## False hits

`python -m bench.replaying.starving --seed 9201` repeats the old experiment: the cause of `rollback-order` without its partition,
on one core with busy loops, 12 at a time, at a load of 20 to 80. Every crash is the machine's doing. With `--shared-session` the
twelve have one share of the CPU between them, which starves Winnow far more.

| Trace | Session | Busy loops | Replays | The crash came | False hits | If only a visible effect voids one |
|---|---|---|---|---|---|---|
| small | own | 1, 3, 5, 14, 30 | 120 | 0 | 0 | 0 |
| small | shared | 1, 3 | 48 | 0 | 0 | 0 |
| small | shared | 5 | 24 | 7 | 0 | 1 |
| full | own | 1 to 4, and 6 | 192 | 0 | 0 | 0 |
| full | own | 5 | 48 | 4 | 0 | 4 |
| full | shared | 1 | 48 | 7 | 0 | 4 |
| small, on the last commit | shared | 5, 7 | 48 | 14 | 0 | 1 |

## The figures

At `9fdcbb8`, on the idle 32-core machine, in three runs of three seeds each way (9301 to 9309 with `--one-core`, 9311 to 9319 without):

```text
python -m bench.replaying run --seeds 9311-9313 --jobs 32 --size full --variant whole 10% 1% 0% bug-off less-one -o a.jsonl
```

| | Aim | As many as cores | And each on one core |
|---|---|---|---|
| The whole trace comes back | 95% | 81/81 | 81/81; with `--own-session` 81/81 |
| The cause and 10, 1 or 0% of the rest is wrongly missed, or inconclusive | 5% | 0 of 243 | 0 of 243 |
| Reproduced with the bug off, or less one input | never | 0 of 180 | 0 of 180 |
| Inconclusive with the bug off | | 0 of 81 | 0 of 81 (it was 40 of 108) |
| The flaky bug comes back: whole; pruned | 65% | 6/9; 21/27 | 12/18; 16/27 |
| A full replay's time over its recording's, in each run's median | 1.25 | 1.12 to 1.17 | 1.07 to 1.22 |
| With 1% kept: time beyond start-up, the bug's timer and `grace` | 5% | **5.3 to 5.9%** | 4.8 to **5.1%** |
| Winnow's own CPU an event, in each run's median | 80 µs | **88 to 93** | 73 to 80; with `--own-session` 80 to **86** |
| Its memory | 500 MB | 163 MB | 165 MB |

The two misses are about where they were (5.7%, and 86 to 89 µs), and nothing was done about them. The CPU figure says much about the machine:
nine replays of the old code, on a host with little else to do, used 34 µs. On a badly crowded host, which made a replay take 80 s, 2 of 10 still froze.

**A leak, found on the way.** Freezing the heap for each run had also frozen the garbage of the run before. A process that replayed
400 switches sixteen times grew from 93 to 173 MB. It now stays at 102.

## The flaky bug

It had come back from 3 of 27 whole traces, against its own 65%. We read each replay's log for whether the bug was *armed*:
whether the cut-off leader had proposed the host's move. From there on only its hash order decides.

| On one core | Armed | Came back |
|---|---|---|
| whole traces, 32 recordings, nine of them of the seeds that had failed | 73 of 73 | 51 (70%) |
| their last burst alone | 163 of 164 | 113 (69%) |

Two things of ours had lowered the rate. Freezes voided a quarter to a third of all hits. And now and then the controller takes the core between two
inputs that had gone in back to back, for 10 ms, and closes its batch without the second. That is rare, and is left as it is.
Together they would make about 11 of 27. **We cannot account for the rest**: those logs are gone, and the old code on the same seeds now gave 5 of 9.

## A hold that caught too much

One exported scenario triggered 1 time in 5, though its result replayed 20 of 20. Its fence kept back the *backups'* FEATURES_REQUEST.
A selector cannot say "a backup's", so the exported `hold` mostly caught the master's, whose answer the next line was waiting for.
A fence is now named by the first message whose selector fits none of the work that the input followed. A result that was
certified earlier keeps its old fence.

`python -m bench.replaying.exports --seeds 1-16` exports five races with their fences kept. Before, one export of 80 triggered 1 time in 5, and one 4 times. Now all 80 trigger 5 times
in 5. Of the other four exports that had fallen short, one ran on an overloaded machine, and three were of the flaky bug. At 65% a run, that one reaches 4 of 5 only 43% of the time.

## Recordings

`record` and `fuzz` apply the same rule to their violation, and write the doubt into the trace. They keep it and exit with 1: a
controller that crashes when its heartbeats are late has a bug all the same. Replaying at once to settle the doubt was the other choice. It
would double the time of a command on a machine that is already short of it, and a miss would prove little.

When we tried it, by stopping `winnow record` for 0.6 s in the scenario for `tenth-move`, the run ended in the crash of `rollback-order`, and said that it was in doubt.

## Stalls that the run causes itself

Five of six replays of Faucet on one core were once voided for spells in which its own replicas had the core. A spell in which Winnow works or waits for a core is now only a lag if no heartbeat has ever passed through Winnow, or if no input has gone in yet.
The timekeeper's and the keeper's waits count as Winnow's, since Winnow waits for their answers. A lag still voids a violation that came before any input, and any run whose cores other programs took. A spell in which Winnow was stopped is a freeze as before.

We did not excuse a spell merely because no connection between replicas was open just then: replicas may make a new one for each heartbeat. The first of these rules had already ended Faucet's voids, and four replays on one core gave no case for the others, so their gain is not measured.

At first a real stop of 0.3 s could pass for a lag. The sum took in up to 30 ms of each thread from before the spell, and all that the timekeeper did for the controller meanwhile. It now leaves out the first, and counts the timekeeper only for as long as Winnow waited for it.
