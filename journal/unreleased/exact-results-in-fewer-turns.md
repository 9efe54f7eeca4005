# Exact results in fewer turns

## Needless inputs

**The problem.** In [the model of random bugs](../one-explanation-for-all-replays.md), 12 of 400 results kept a needless input, and one called it needed. Each of the twelve logs was read.

| Results | Cause | What was done |
|---|---|---|
| 7 | Rounds had misled the search, and first rounds hit under one time in five. The search took the bug for hopeless and stopped cutting, and then certified the long trace in the form that repeats | A bug is hopeless only if that form is too. Six of the seven are then exact, for twice the replays |
| 4 | The exact trace hit every other time or less, and failed its batch or got none. A longer one passed | Nothing. The result says so, and the other choice is no result |
| 1 | A bug of 80% hit 13 times in a row, and both replays without a needless input missed by chance | An input now takes three misses, and more if the bug has missed. At the worst rate, that luck comes one time in 2,300, and not one in 360 |

A threshold that only just asked for the third miss still let a bug of 60% keep an input, after 25 hits in 30. So it was lowered from 0.1% to 0.01%.
For all bugs, that was too dear. A real search then spent 24 replays on each of five inputs, because it cut a form that had hit twice in four tries, and might have been rare. The lower threshold now holds only for a high rate, and such a form is no longer the one that is cut.

**An input that only carried a wait.** The model could not show this one. A result of Kestrel kept "replica 1 starts", which did nothing, and called it needed. The fuzzer had waited 0.77 s before it, the bug needs a window in time, and the wait went with the input.
The last check now hands such a wait on to the next input. That cut then hit 2 times in 2.

**A wrong guess.** On 600 workers, only 35 to 37 of 40 results had the planted inputs, and we took the others for padded. Of 160 results, one was. The other 16 had as few inputs as were planted, or fewer, since a move among the noise did a planted one's work.

### What is left of them

**The model has no fewer needless inputs than before.** Most of the twelve went, and as many came on other seeds, since any change gives each search other luck. Fixing the listed seeds had looked like progress.

| `bench.searching.random_bugs`, 400 runs | Before, seed 31001 | After | After, seed 51001 |
|---|---|---|---|
| A needless input | 12 | 11 | 16 |
| Of those, the reason claims too much | 1 | **2** | 1 |
| No result, though one could be had | 2 | **5** | 4 |
| Back in under 90%, though it can repeat | 43 | 38 | 24 |
| Replays: mean; most | 131; 592 | 138; 701 | 149; 975 |

The causes have changed. Of the 27, 12 fell back on a longer trace when the exact one could not be certified, 12 went back to a longer trace that did better and never found out which input helps, 2 were too rare to judge, and 1 was plain bad luck. Two were of dependable bugs.
So the next thing to try is to leave out each helping input, as is done with the needed ones.

## The time limit

**The problem.** A search that ran out of time set aside only the next three replays before its batch, and a result then came back 10 times in 20.

It now sets aside eight, and measures for as long as the batch still fits. A trace that can be measured in time goes before a slightly simpler one that cannot.
With `bench.searching.random_bugs --hurried --seed 100 --runs 300`:

| | Before | After |
|---|---|---|
| Results with under ten replays, that do not repeat | 44 | 21 |
| Of those, back in under 90% | 21 | 12 |
| No result, though one could be had | 60 | 58 |
| Over a dozen events | 62 | 68 |

Those that are left and were read had no time for more than a batch, or were known to miss and could not repeat. Each states its counts.

## The turns of the ending

**The problem.** On 600 workers, the median search knew its inputs at about 11 s, and began its batch 3 to 28 s later. One turn of replays would do.
Timelines of `bench.searching.wide` showed a chain: fewer switches, then no seeds, then one ordering, then a third hit, which shared its core with a busy loop and was the slowest of all.

| Change | Where it showed in a timeline, on 15 slots |
|---|---|
| a trace of five inputs or fewer loses switches, seeds and orderings in one step | `retired-group`: a turn of 2.4 s is gone |
| a wait is tried alone at once, as an aimed ordering was | `retired-group`: a turn of 3.3 s |
| the likeliest last forms get three replays at once if slots are free, and none of the first three has a busy loop | `retired-group`: a turn of 3.5 s. `stale-retirement`: 2.1 s |
| a halved wait that has missed is not tried again on each new form | 3 replays fewer in `retired-group` |
| after six cuts of a short trace have missed, each input is left out at once | `tenth-move`: from the first hit to the orderings in 2.4 s, and not 5.7 |
| the next stage begins while the best trace has a chance of 25% to stay, and not 40% | not measured by itself |

These were read from the timelines before and after all changes. They were not switched off one at a time.

| One search each, with shared answers to equal replays | Seconds before | After | Replays before | After |
|---|---|---|---|---|
| `takeover-gap` | 12.4 | 10.5 | 58 | 61 |
| `tenth-move` | 16.7 | 12.3 | 70 | 69 |
| `leaked-grant` | 18.8 | 14.9 | 97 | 86 |
| `retired-group` | 25.6 | 17.3 | 62 | 53 |
| `stale-retirement` | 27.6 | 22.4 | 104 | 100 |
| `half-handshake` | 28.6 | 17.8 | 182 | 133 |
| three fuzzed failures of Heron | 10.1, 16.9, 21.6 | 9.6, 16.1, 17.0 | 40, 74, 89 | 44, **92**, 87 |

These traces were used in tuning. In the model, a sure bug gains nothing, and takes 109 replays where it took 100.

**A trace that was neither trusted nor replaced.** In `half-handshake`, the smallest form missed twice in 13, and got its verdict, so it could have no more replays. It was too doubtful to report, and not doubtful enough to replace.
Fuller forms then hit about 90 times in a row, and the result repeated. Such a trace now gives way. The model's race that is won 85% of the time went from 33 to 28 s, and from 3 results that repeat to none, together with the changes above.

**Eight hits in ten passed for sure,** at 87 to 90%, if longer traces had never missed. A sure trace was allowed a miss in 67. With one in 167, and no other change, that race has 15 good results of 20, where it had 12.

**An early result where a batch is slow.** On real stacks, four of seven searches with no result in five minutes had had a small, steady trace for one to three minutes. A farm now certifies such a trace beside the open questions.

| The model, with a start of 15 s: first result, end, worker-seconds | A sure bug | A race |
|---|---|---|
| before | 254, 254, 2,440 | 286, 286, 2,885 |
| a batch for the first short trace | 225, 265, 3,003 | 232, 317, 3,479 |
| only once short traces have had the work of 1.5 batches (kept) | 248, 249, 2,581 | 267, **335**, **3,255** |

Both later rows have other changes of this section too. So a first result comes sooner, and the smallest later. It was not measured on a real stack.

**Hits that share too little.** On 600 workers, `stale-retirement` had 70 cuts of about 25 inputs miss in a row, and then crept down from 70 inputs. Noise passes its timer's time, so what all hits share is probably not enough.
Two misses of all that they share now end the trust in it. One real search on 24 slots then knew its inputs at about 14 s, where the farm had taken 26 and 29. An earlier one on 15 slots had not stalled either, so **the gain is not shown**. The hard cases below are the same with and without it, but for a worst wait of 150 s against 139.

## The figures

### Kestrel's ten bugs

`bench.searching.ten_bugs` on 28 workers of a quiet machine, with fresh traces of all ten (seeds 51301 and up), in turns.

| | `8c64a323` | `0dee9e13` |
|---|---|---|
| Slowest wait | 49, 34, 49 s | 47, 41, 48 s |
| Worker-seconds | 1,167, 714, 989 | 999, 893, 1,021 |
| Exact | 30 of 30 | 30 of 30 |
| Orderings in all results | 8, 8, 9 | 9, 8, **14** |

**There is no gain, and the aim of 20 s is missed.** Fewer turns help only where workers are free, and here each search has three. On other traces, `2683dbf` finished 20 of 30 searches within 50 s, and `8c64a323` all 30.

| Worker-seconds of the second run | Now | Least | What was tried |
|---|---|---|---|
| ten times what the cheapest search takes: survey, loading, guesses, three misses for each input, 13 hits, audits | 450 | about 300, if a batch left its cores while it sleeps | nothing. The third miss adds about 25 |
| the three races that a simpler form wins only mostly | 276 more | about 60, for one contest each | a doubtful form gives way. `half-handshake` still took 181 to 283 replays |
| `stale-retirement`, which no short guess finds | 62 more | about 20 | hits that share too little |
| the other six | 105 more | about 60, for their further inputs | leaving each input out sooner |
| all | 893, or 32 s of 28 workers | 440, or 16 s | |

The other 9 s are the start, before any replay, and the last race's tail on a farm that is half idle.

### The slowest of 40

One run on 600 workers at `93acaa02`, with traces of which some were used in tuning. The slowest took 39.4 s, where earlier runs had 41 to 54, and the aim is 35. The farm had changed too.

| Seconds | Medians | Slowest | Least | What was tried |
|---|---|---|---|---|
| upload and survey | 5.3 | 4.8 | 2 | [the farm's part](../scheduling-by-machine.md) |
| to the first hit | 2.9 | 4.6 | 1.3, or one turn | nothing |
| to the right inputs | 0.7 | 19.3 | 0 to 4 | hits that share too little, after this run |
| to the batch | 5.2 | 3.7 | 1.5 | all of the table above. It was about 10 |
| the batch | 7.2 | 5.6 | 3 to 9, the trace's own time | nothing |
| assembling and auditing | 1.6 | 1.4 | 0.5 | nothing |

The first column has the differences between the median times of those moments.

### Fuzzed failures

The 40 longest failures of 92 runs of Kestrel on 400 switches have 84,000 to 194,000 events. On 600 workers, 39 were certified, with a median of 24 s. **The aim of 60 s is missed.**

| Wait | Why |
|---|---|
| 72 s | not looked into |
| 101 s | no guess hit, and long cuts took 10 to 20 s each. It had four inputs at 63 s, and then measured forms, three replays at a time at the end |
| no result at 120 s | the whole trace of 735 inputs seldom comes back, and takes 30 s. The first hit came after 70 s. Rounds of short guesses start only once the whole has missed |

**The aim of 98% good results was not measured here.** Thirty fresh failures of Heron ran ten at a time on 28 workers, and were stopped at 90 s, which is an eighteenth of the time that the aim allows. Then 22 were certified, one of them with 19 events, and no audit ended in time.
All of the other eight had hit with seven inputs or fewer.

A toy that crashes in a window of one second once took 556 s and 200 replays, and not 20 s. A further search of that recording showed why. A shorter trace lay at the window's edge, hit only while time was skipped, and failed its batch. All later replays then ran in real time.

### With the guesses off

`bench.minimizing.hard --guesses off --seed 51001`, 96 seeds. All were exact. No real controller was run. **The aim of 90 s is missed in the worst cases.**

| Seconds | Median | Nine in ten | Worst |
|---|---|---|---|
| four inputs far apart | 48 to 52 | 64 | 90 |
| the same at a rate of 70% | 71 to 77 | 92 | **150** |
| on all switches only | 74 to 75 | 87 | **131** |
| with a timer | 65 to 68 | 99 | **151** |

**Planning is no cheaper,** at 14 to 19 ms for a replay. A profile of short traces is flat: the explanations take a quarter, and no function takes over 6% by itself.

## The search that stood still

[It](../one-explanation-for-all-replays.md) did not recur in 90 searches. Nothing spins when workers are idle: the machine then shows up to 31 idle cores. The CPU time beyond the workers' is that of the stores, the coordinators, the kernel and the farm's start.
One way to leave a core spinning was found by reading, and fixed. A replay that was cancelled just as its busy loop started left the loop running. That can hardly have filled 28 cores.
