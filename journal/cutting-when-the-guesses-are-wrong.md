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
- **Handing over to the old cutter at 60 inputs, and not at 12,** cost up to 2 s.

## Why searches with no clue had become dear

DEAR

## The figures

FIGURES
