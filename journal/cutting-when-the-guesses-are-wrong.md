# Cutting when the guesses are wrong

**The problem.** On a controller that we had never seen, a bug with four causes far apart among 2,000 inputs had no result after 300 s on 15 cores. On 600 workers, the four slowest jobs were all of that sort.

## The roofline

To name 4 of 2,000 takes 39 bits, which sounds like three rounds of 15 replays. But a replay tells a bit only if it may well hit, and a cut that keeps a share *f* of the inputs has four unrelated causes with the chance *f*⁴. So the first useful cuts keep about 78% of the trace, and take 78% of its time *T*.
Five or six of 15 then hit, and what they share is a quarter of the trace. That sums to **about *T*, plus five starts,** and more slots can bring it down to little less than *T*/2. Only structure can beat that: causes that have something in common, and inputs that cost far more than others.

These are single replays of a full-size trace of Kestrel (*T* is about 33 s), each on one core, with the cause added:

| Kept | Inputs | On 400 switches | On the switches that they touch |
|---|---|---|---|
| 150 faults at random | 258 | 13.6 s | 6.6 s, on 100 |
| the last 150 faults | 248 | 3.9 s | 2.8 s, on 94 |
| 60 failures of links | 119 | 3.2 s | 2.0 s, on 51 |
| 60 moves of hosts | 63 | 3.1 s | 1.8 s, on 55 |
| 12 crashes of replicas | 27 | 11.6 s | 3.9 s, on 5 |

So a restart costs some fifty times what a link does, and a small network halves a replay even with hundreds of inputs. The search took all inputs to cost the same, and tried a small network only below 128 inputs.

## The design

The old cutter keeps one chance for each input, and three such tables side by side: by fault, by object and by kind. Each cut comes from one table, so it cannot be "the moves in the second half, without the restarts". Its chances also add up to a fixed number of causes, most of it on the suspects. When those are wrong, it goes on offering small cuts that have next to no chance.

The search now imagines 2,048 whole causes (`cutting/causes.py`). Each has its inputs, a need for time, a need for switches and a rate. They are drawn so that the inputs of one cause tend to share a burst, an object or a kind, and they are weighed by every replay. A cut is found by peeling off what the fewest causes need for its cost (`cutting/peeling.py`). No rule names a kind of cause. The old cutter still does the last dozen inputs, short traces, and bugs that need dozens of inputs.

## What was tried

The figures are from the model, `bench.minimizing.hard`, while tuning: mean seconds on 15 slots until a dozen inputs are left, over five cases and 8 to 12 seeds of each. Differences under 5 s mean little.

| | Seconds | Replays |
|---|---|---|
| The old cutter | 85 | 158 |
| **Imagined causes; a cut's worth is its entropy for each second** | **54** | 122 |
| Its worth is its chance times the logarithm of its shrinking | 62 | 151 |
| The same, counting the time saved too | 55 | 135 |
| That, with 1,024 causes | 53 | 142 |
| That, with 4,096 causes and twice the mixing | 48 | 122 |
| That, with 2,048 causes on 45 slots | 33 | 236 |

The objective hardly matters. We kept the entropy, and twice the mixing.

- **Causes drawn afresh for each plan, and only weighed,** gained nothing: 106 s against 105 for four inputs far apart. Each miss leaves 60% of the effective sample, so two rounds leave none. Metropolis-Hastings steps brought it to 57 s, though a part of that came from switching the interim certificates off in the same step.
- **The filter has state, and a plan must follow from the log.** So it is a seeded fold over the replays in the order of their ends, and is run again if an earlier outcome is taken back.
- **An estimate of a cut's network must not count as evidence.** One search took 1,342 s: each cut was expected to keep over half of the switches and kept fewer, so its miss never ruled out the causes that it had been chosen for. A cut on its own network now counts only on causes that need none, and each cut's chance is worked out again once it is built.
- **What all the hits share need not be enough.** If any one restart will do, six hits share none. After a run of misses the shared part is tried by itself, and after a longer one the causes are drawn anew from the smallest hit.
- **Causes that mixed their relations freely** made ten inputs on one object slower than the old cutter: 67 s against 59. Keeping each cause to fewer relations gave 56.
- **With many replays running, the only even bet left is to leave out next to nothing.** So a cut now drops at least a fifth of the faults. On two cases that gave 44 s for 48 on 15 slots, and 28 s for 32 on 45. A long cut therefore counts as needed up to 45 running replays, where others do up to 12.
- **That rule made a counter very slow.** A bug that needs any 24 moves fits no imagined cause, but a low rate explained all its misses. One such search took 255 s. It took 148 s once 60 misses beyond three for each hit handed it to the old cutter, with cuts that narrow by that count. And it took 99 s once hits were combined until their shared part had missed. Two other seeds went from 90 and 73 s to 71 s by that last step. A first version ignored that misses end sooner than hits, took ordinary bugs on 100 slots for counters, and failed `test_more_slots_shorten_the_wait`. The figures are of that version.
- **Handing over to the old cutter at 60 inputs, and not at 12,** cost up to 2 s.

## Why searches with no clue had become dear

Four of 2,000 inputs with no clue, at a rate of 90%, on 15 slots; means of six seeds of `tests/minimize/planted.py`, each commit with its own.

| | Replays | Wait | Planning for each replay |
|---|---|---|---|
| `efcab87` | 209 | 109 s | 3 ms |
| `2683dbf` | 326 | 182 s | 5 ms |
| With imagined causes and the bounded ending, before the last two changes above | 214 | 121 s | 10 ms |

The cuts were not the cause: `2683dbf` made 100. It spent 36 replays on measuring long leads for interim certificates, 29 before its first hit, and 26 on remedies for a bug that merely comes nine times in ten.

**Planning is no cheaper for a hard search.** In the table below it takes 9 to 16 ms for a replay, as it did before, so it has fallen only with the number of replays. Two fifths of a profile went to picking small networks, and a fifth to the causes and the peeling.
The slowest plan that we found was the first, which looked for a dead link's routes 39 times over. Those are now remembered, and the graph is searched a level at a time. **The plan of 6 s that an independent check had seen was not reproduced;** the longest on the model took 1.1 s.

## Before the first replay

CPU seconds for a trace of 170,000 events, the least of eight runs of each in turns, on a busy machine:

| | Imports | Reading | Study | Outline | First plan | All |
|---|---|---|---|---|---|---|
| `16b1e02` | 0.25 | 0.16 | 0.30 | 0.38 | 0.35 | 1.44 |
| Now | 0.28 | 0.16 | 0.27 | 0.28 | 0.04 | 1.03 |

The study and the outline do not need each other, so a second core could save 0.27 s more. That was not built.

## A drop that caught nothing

A `drop` is narrowed to the match of the flow-mod that it caught. If that named a host or a link which a small network lacks, the entry was never written, every small network missed, and the result kept 400 switches. The match is now widened to what is still there (`replay/derive/absent.py`). A host that a scenario's own selector names is kept in the network.

## The figures

`python -m bench.minimizing.hard --seed 1000 --runs 9`, on seeds not used in tuning until then: seconds on 15 slots until the certificate, as the median and the worst. This is a model. "Now" includes [the new ending](README.md#the-search-and-its-results), and is from before the change for counters.

| Cause | `16b1e02` | Now | Now, with no guesses |
|---|---|---|---|
| three inputs at the end | 10, 25 | 9, 17 | 8, 19 |
| four far apart | 116, 160 | 50, 75 | 52, 73 |
| three of one kind, and the last | 111, 135 | 52, 58 | 54, 70 |
| the moves of another host | 82, 117 | 44, 63 | 51, 76 |
| a burst long ago | 114, 139 | 47, 70 | 45, 65 |
| any restart, and two more | not run | 48, **119** | 60, **115** |
| four, on all 400 switches only | 129, 178 | 76, **116** | 73, **95** |
| four, and a timer | 137, 154 | 68, **132** | 71, **164** |
| eight far apart | 182, 232 | 90, **126** | 86, **115** |
| four, seven times in ten | 168, 279 | **103, 142** | **101, 165** |

The aim was 90 s at most, and the bold figures miss it. Of the 180 results, 179 were exact. The other had one input more, since the exact trace of a bug that comes seven times in ten had failed its batch.

Only two searches were run with real replays (`bench.minimizing.hardened --no-guesses`), once each, on full-size traces of Kestrel, as if on 15 workers.
`leaked-grant`, whose causes are inputs 1, 2 and 2,485, was exact after 61 s. `lost-update` with three further needed faults had 307 inputs left after 70 s, when the run had to be ended, **so it has no result.**

**The model shares its author's idea of a bug,** and its small networks always keep the bug or never do. Of ten real small networks that we tried with the cause in them, one lost it.
