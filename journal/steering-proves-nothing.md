# Steering proves nothing

**The problem.** [Steering](steered-runs.md) made failures of correct programs, hid a death at the start, and gave all five replays of a certificate one seed. An independent check at 8211b88c had a crash that only Winnow's seeding caused certified 5 times in 5.

**The decision.** Steering keeps only what a real network and a real kernel might have done, and even that counts for nothing until the failure has come without it.

| Part of steering | Now | Why |
|---|---|---|
| Go's breakpoint and the JVM's agent, which replaced a seed that looked like a time | deleted | A program may count on one seed giving one sequence. To mend the breakpoint's race, and to steer commands too, would have left files and other machines |
| Holding messages for up to 3.75 s at the start, and 0.3 s later | 10 ms | Correct software has timeouts of a fraction of a second, and Winnow cannot know them |
| Stages, in which switches called the replicas a second apart, and starts that waited for each other | deleted | They were delays that nobody had asked for, and had gained no hits |
| The entropy of Python's `random` | kept | The kernel might have given those bytes |

## What a certificate may have

| | In a certificate | Why |
|---|---|---|
| The steering seed | no | Five replays with it are one sample |
| A recorded `PYTHONHASHSEED`, or a variable under `seeds` | no | The same holds. A fresh draw for each replica is what Python would do itself, and is kept in the log |
| Clocks that slow down under overload | no, as before | That needs the skipping clock |
| An ordering that favours one replica's timers | yes | It is one of the result's stated events, is counted in its size, and is in its export. Each replica still draws its own timeouts |

## The options for the search

- **Start with the recorded seeds, and drop them later,** as before. Every search would then have to hit once more before it could certify anything, also when its time runs out on a long trace.
- **Never use them.** A trace that drifts without its seed would be lost.
- **Start with fresh seeds, and fall back on the recorded ones once the whole trace has missed.** This was chosen. Most searches never see a seed, and two remedies and three passes that dropped or restored seeds are gone.

A first version lost something. One lucky hit with fresh seeds made it give the recorded ones up, and it then handed over a trace that came back in 0 of 23 replays. So a search whose lead has seldom hit now tries the recorded seeds again, only to have a sure trace to hand over. It does not shrink that trace any further.

## What it costs

Before is 8211b88c. The seeds are 8401 to 8408, on which nothing was tuned. The machine was busy, and the samples are small.

```sh
python -m bench.found collect out/found --subjects gannet osprey plover --seeds 8401-8408
python -m bench.found minimize out/found --cores-each 2 --options='--max-seconds 240' --no-audit
python -m bench.seeds out/seeds --bugs rollback-order --seeds 8411 8412 8413
```

| `winnow fuzz`, 24 runs with bugs on | Before | After |
|---|---|---|
| Runs that met a violation | 21 | 21 |
| Those that were steered | 15 | 14 |
| Steered failures that failed the build at once | 15 | **10** |

Each steered failure now costs one to six further runs. The four with no verdict were true bugs. Two were of Gannet, whose replays without steering broke the network at other places. Any violation in such a run now fails the build, which should win those two back, but the 24 runs were not made again. The other two were of Plover, and missed in three gated replays each as well. They were not searched. Of the earlier recordings, the three of Plover that were steered and searched all got results with fresh seeds.

Both builds then searched the same eight steered recordings of 8211b88c, side by side:

| Recorded bug | Before: events, and seconds to the first result | After |
|---|---|---|
| Gannet, `watch-gap` | 6 in 149, **on the steering seed** | 6 in 138 |
| Gannet, `unsent-delete` | 4 in 146, **on the steering seed** | 4 in 132 |
| Osprey, `late-watch` | 6 in 82 | 6 in 74 |
| Osprey, `inherited-key` | 5, repeated, in 212 | 5, repeated, in 171 |
| Osprey, `early-repair` | 6 in 43 | 6 in 38 |
| Plover, `cleared-backlog` | 4 in 38 | 4 in 32 |
| Plover, `deaf-subscriber` | 7, repeated, in 217 | **11**, repeated, in 216 |
| Plover, `forgotten-script` | 3 in 49 | 3 in 54 |

So all eight were certified with no seed, mostly from a stronger fault, and no later. These results were not audited by further replays. The two old results that name the seed each still came back 2 times in 2, though the JVM is no longer seeded.

**A bug that hangs on the hash seed costs most.** With its seed, Kestrel's `rollback-order` took 67, 131 and 94 replays, in 52 to 100 s on one core. Without it, the first of those traces took 172 replays and 173 s, for the same three inputs and one ordering, and came back 20 times in 20. The second had no result yet when the measurement was stopped, after about three minutes, and the third was not tried. A bug that comes under one seed in sixteen is seldom certified at all.

**Correct builds.** 29 runs of 30 s, of Gannet, Osprey and Plover with default weights, met no violation. One steered run of Plover had no verdict, since Redis had read a time in /proc that cannot be skipped. That was not looked into, and no such runs were made before the change.
