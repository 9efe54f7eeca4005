# The rounds of a search

**The problem.** The rewritten search had been tuned against a stand-in only. On 13 failures that the fuzzer found on 400 switches (8 replays at a time), nine took 17 to 50 s.
Two got no result, one had six inputs when its four minutes ran out, and two kept a move that only placed a host. Their logs, and a farm of 120 workers, showed where the time went.
It was nearly all in questions that were asked one after another and could have been asked at once, and in questions that a noisy test cannot answer.

| What the logs showed | What was done |
|---|---|
| A larger lead was measured three replays at a time, for over a minute, with the other slots idle | a remedy gets four replays, and then all the rest of its proof at once |
| Under a lead that misses now and then, 130 replays went to different cuts of its orderings, and proved nothing | the lead's own rate is measured first. A shaky lead tries none and then the aimed ones, and stops at four |
| Most races need one ordering, and cuts took up to five rounds to find it | each aimed ordering is tried alone in the first round |
| A result at 13 of 14 was given up for its one miss, since its lead had hit 3 of 3: 83 s for two inputs | one that has its batch and is dependable stands |
| A lead that hit once without orderings passed that on to all its cuts, at half the rate | once it has missed, its cuts get their orderings back |
| A crash names no hosts, so its small network was one switch with nothing to route | it gets five hosts |
| A timer that an early input had started did not run down in any short replay | two of the first guesses put all their time at the end |
| The first round started every guess twice, and cuts on all free workers besides | the small networks go first |
| On a busy farm, 131 of one job's 282 replays were stopped, most of them speculative cuts that had been started in a gap a second before | a small lead gets no more cuts at once than it has parts, and twelve at most |
| With the guesses off, the first hit was the whole trace after 45 s, and two rounds of 35 s followed | the last 64, 192 and 576 inputs are tried first, whole |
| Two batches of the same inputs could run side by side, so the second did not wait for the first's verdict | it waits |

Against the stand-in (200 inputs, 3 needed among 25 decoys, 20 slots, 30 seeds), as the mean wait and the seconds of replay:

| The bug | Before | After |
|---|---|---|
| always comes | 30 s, 408 | 27 s, 285 |
| is a race | 50 s, 617 | 38 s, 409 |
| comes 9 times in 10 | 56 s, 708 | 46 s, 518 |
| comes 2 times in 3 | 79 s, 827 | 61 s, 790 |
| comes half of the time | 81 s, 1,007 | 70 s, 862; one of the 30 is not certified |
| comes 4 times in 10 without a fourth input | 147 s, 1,697 | 119 s, 1,450 |

These are tuning runs, each from the last change that bore on its row.

## What did not work

**Cutting on while a remedy is being proved.** We expected the idle slots to be a free gain. At two in three it gave 77 s against 68, for a fifth more replays: a cut that hit by luck
became the lead, and the proof began again. **Remedies for every small shaky lead**, and not just the first and the last: 88 s.

**Starting controllers ahead** was tried, and [lost](starting-ahead.md).

## The figures

### 290 failures that the fuzzer found

At `3977749`: the sample controller with all its bugs on, `fat-tree:400`, every failure of seeds 7001 to 7340. Each search had one core of a VM, two replays at a time, and seven minutes.

```text
python -m bench.found collect out/found --subjects kestrel400 --seeds 7001-7340
python -m bench.found minimize out/found --options='-j 2 --max-seconds 420'
python -m bench.found tables out/found
```

| Bug | Failures | Certified | No more inputs than planted | At most 12 events | Back in 18 of 20 | Forms | CPU seconds: median, most |
|---|---|---|---|---|---|---|---|
| `tenth-move` | 158 | 158 | 158 | 158 | 157 | 1 | 55, 85 |
| `assumed-master` | 34 | 34 | 34 | 34 | 34 | 2 | 27, 44 |
| `rollback-order` (random) | 30 | **19** | 10 | 10 | 0 | 1 | 227, 320 |
| `half-handshake` | 18 | 15 | 11 | 15 | 13 | 1 | 94, 305 |
| `takeover-gap` | 14 | 11 | 6 | 7 | 4 | **7** | 214, 339 |
| `lost-update` | 13 | 13 | 13 | 12 | 13 | 1 | 48, 163 |
| `damping-expiry` | 13 | 13 | 12 | 12 | 12 | 1 | 66, 288 |
| `stale-retirement` | 4 | 4 | 2 | 4 | 4 | 1 | 94, 144 |
| `stuck-handover` | 4 | 4 | 0 | 4 | 4 | 2 | 44, 54 |
| with no note | 2 | 0 | | | | | 206, 293 |
| All | 290 | 271 | 246 (91%) | 256 (**94%**) | 241 | 17 (**1.9** a bug) | mean 83 |

More than half are of one easy bug, and the shares owe much to that: without it they are 78% and 87%. No form mixes two bugs, and no result failed with its bug switched off (813 replays).
No search ran past its 420 s. That limit ended 18 of the 19 that have no result. Of the 40 failures with 150,000 events or more, 36 were certified, for 102 CPU seconds each.

**Four results are of another bug than the recording's notes name**: three of `lost-update` from `damping-expiry`, and one of `tenth-move` from `stale-retirement`. Each shows the recorded
violation, and each is a real bug. But a link's five flaps hold the three inputs of `lost-update`, and the search may well have slipped there. The violation alone cannot tell them apart.
[We looked into them afterwards](two-bugs-one-witness.md), which makes these tuning seeds from here on.

**`rollback-order` is the tail.** Scripted, it comes two times in three. The fuzzer mostly finds it with a host that falls silent just as the master is cut off, which comes back
in 10 to 65% of replays. Doing the same inputs several times in one replay would lift that, but a candidate cannot repeat an input.

**`takeover-gap` makes the list long.** Even scripted, its race is won in only nine replays of ten, which is the slowest rate to judge, and its median search here took 381 s of the 420.
`stuck-handover` is found by a dropped barrier, which is one input more than its planted trigger. The exports of its four results did not fail at this commit; one that was tried since does.

### Old against new

One idle machine of 32 cores, and six traces of 400 switches at once, each with `winnow minimize TRACE --jobs 6`. The builds ran in turn, three times, and were stopped at 90 s.
`241c8ca` recorded all six: four by `bench.corpus --size full --seed 2002`, and the two longest failures that its fuzzer found with seeds 2009 to 2014. Picire ran once, over the new replay
(`bench.minimizing --search picire --jobs 6 --at-once 4 --cap 90`), with no orderings to shrink and no certificate to earn.

| Seconds | `241c8ca` | `4488833` | `3977749` | Picire |
|---|---|---|---|---|
| `lost-update` | 62, 60, 60 | 51, 53, 53 | 21, 20, 20 | stopped at 268 inputs |
| `damping-expiry` | stopped, 90, stopped | 83, 81, 77 | 33, 34, 33 | stopped at 1,120 |
| `tenth-move` | stopped three times | stopped, 79, 82 | 39, 39, 40 | stopped at 2,115 |
| `rollback-order` | 70, 51, 60 | 83, 66, 46 | 46, 74, 50 | 74, with 4 inputs |
| found, seed 2009 | 67, 69, 52 | 50, 52, 49 | 25, 24, 25 | |
| found, seed 2012 | 66, stopped, stopped | stopped, 75, 66 | 73, **stopped**, 74 | |

So it is two to three times as fast on four of them, and **no faster on the two that miss now and then**, for which it takes about twice the replays. One of its results of `rollback-order` kept 16 orderings.
All that finished had the same count of inputs, whichever build it was. The trace of seed 2009 ends at 3 inputs, and that of 2012 at 2.

### Causes far apart, on another controller

`python -m bench.second_controller --bugs spent-guards retired-group --close --noise 600 --seeds 2001 2002 --jobs 8`, on five cores of a busy machine. The recordings took 115 to 134 s, with
a `wait` at every settle. All four results were just the planted inputs, after 52, 58, 58 and 70 s. These have 16 switches.

On etcd: `python -m bench.second_controller --bugs early-repair late-watch inherited-key --topologies leaf-spine:8 --close --seeds 2001 --jobs 3`, on three cores each, once.
The recordings have some 300 inputs, and took 86 to 102 s.

| | Seconds | Replays | Inputs left | Back in 5 replays; with the bug off, in 2; exported, in 5 |
|---|---|---|---|---|
| `early-repair` | 74 | 57 | the 4 planted | 5; 0; 5 |
| `late-watch` | 161 | 47 | the 3 planted, though another move would do it with 2 | 5; 0; 5 |
| `inherited-key` | **stopped at 660** | 151 | 4, not certified, where 2 are enough | |

`inherited-key` shows three things. Its first hit came after 23 s, and six inputs on one switch then hit 7 of 7. A cut to five hit by luck, and came back in only 28 of 66: the search spent
over five minutes trying to make that dependable, with the six in hand. Second, its seventh replay had shown `one-master` right after the restart, which is the
form with two inputs, but it counted as another violation. Third, a hit waits out the grace of 8 s, which is half of its time.

### A small farm

While tuning, and before about half of the changes above: 8 traces on 120 one-core workers, which is the main job's ratio, behind 120 campaigns.

| | Certified | Median | Slowest | Core-seconds held, for each |
|---|---|---|---|---|
| scripted | 8 | 32 s | 83 s | 236 |
| the same, losing the leading store, a coordinator and 12 workers | 8 | 43 s | 107 s | 338 |
| the same, with the guesses off | 6 within 150 s | 98 s | | 1,654 |
| found by the fuzzer | 7 | 30 s | 106 s, and one gave up at 118 s | 482 |

One result with the guesses off had three inputs that were not all the planted ones. It was not kept, so we do not know that it was the same bug. `bench.main` now asks the controller in such a case.
