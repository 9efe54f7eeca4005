# An earlier result

**The problem.** On 600 workers, 15 s passed from a hit with the result's inputs to the job's end. Beside real stores, searches had a small lead after a minute and a result after four, or none.

## On many slots: one turn less

With real replays of Kestrel on 15 imagined workers (`bench.searching.wide`), the ending took only 6 to 7 s, of which the batch is 3. On the farm a turn takes over 2 s and not 0.9, a batch 4 to 6 s, and the result's file 2 s. So the search can only save turns. It had three before the batch: each input left out, then the plainer forms, then two more hits of the winner.

While no lead has missed, a short lead's plainer forms now run beside the checks of its inputs, and the likeliest get their three replays at once (`scheduler.py`). The form that a longer trace had is tried on the likely switches and seeds, so that the two need not be merged in a further turn.

| Seconds in all; slot-seconds | `lost-update` | `damping-expiry` | `assumed-master` | `takeover-gap` | `leaked-grant` |
|---|---|---|---|---|---|
| Before | 9.0; 49 | 10.1; 60 | 9.2; 47 | 11.1; 70 | 14.9; 115 |
| Now | 8.2; 53 | 9.5; 56 | 8.3; 49 | 9.4; 68 | 14.0; 128 |

That is one run each, and the two share the answers of equal replays. It is about one turn, **so the aim of 8 s on a farm is out of the search's reach:** the batch and the file alone take 6 to 8 s there.
On the model (`bench.searching.model`, ten seeds) a sure bug went from 19 s to 18, a race stayed at 21, and **a race that luck wins every other time went from 22 to 24.**

Proposing what all hits so far have in common, for leads of up to 24 inputs, looked as if it would save two more turns. On `bench.minimizing.hard` it saved nothing (51, 52 and 22 s before; 51, 52 and 21 s with it), and was not kept.

## On a few slots: a first result

`bench.searching.one_machine` plays the local command's rules in simulated time: replays that run alone, sleepers that give up their slots, and a budget of 300 s. Its "etcd" starts in 8 s with a `grace` of 8 s, and its "JVM" in 12 s with 60 s. A cell has the median seconds until the first result and until the end, and the good results of 12, on four slots.

| | Before | A true estimate of the batch, and an early proof that follows the lead | The same, staying with the first short lead |
|---|---|---|---|
| etcd, sure | 186, 186; 12 | 182, 188; 12 | **127**, 233; 12 |
| etcd, a race | 193, 193; 12 | 166, 203; 12 | **127**, 249; 12 |
| etcd, 90% | 246, 246; 12 | 248, 268; 12 | **191**, 269; 12 |
| etcd, 70% | 258, 258; 12 | 267, 267; 12 | 263, 263; 12 |
| etcd, 40% | 254, 254; 12 | 266, 266; 11 | 266, 266; 11 |
| JVM, sure | 191, 191; 4 | 255, 255; **12** | 265, 265; 11 |
| JVM, 90% | 208, 208; 4 | 247, 247; **12** | 282, 282; 10 |
| JVM, 70% | 210, 210; 3 | 251, 251; 7 | 255, 255; 7 |
| JVM, 40% | 203, 203; 1 | 257, 257; 3 | 257, 257; 3 |

- **The search gave up shrinking far too soon if `grace` was long.** It took a replay to keep its slot for three times its own cost, where the driver frees that as soon as its inputs are in. So it certified its first long hit, and ended with 100 s to spare.
- **A proof that follows the lead never starts,** since a shorter lead comes in every turn. We kept the last column. Its first result comes a minute sooner, **and its end 50 s later,** because the replays that run alone stop all others twice. At 90%, 8 of 12 results then repeat, against 5.
- The JVM's lost results in the last column were early batches that the deadline had left one replay short, for a shorter lead that then did not fit. A search now finishes the proof that it has begun.
- A trace that has missed gets no early result. A result never grows, so that would shut out every remedy.
- Nor does a search with no time limit, whose user waits for its end. An early result can also shut out a shorter trace that needs more orderings.
- A farm gets none either. It has the slots to ask its last questions beside the batch, and a second batch would cost it five more replays in real time.

The table is from before those last rules. One real search was run with all of them, of Osprey's `inherited-key` on four cores. It had a first result of eight events after 69 s, and the same without its seeds after 120 s. The old search was not run on it.

**The replays that run alone still do.** They are what keeps a race that needs the search's own load out of a result, and we found no way to overlap them that keeps that.

## Why Gannet gets no result

Two searches of recordings with no steering were followed replay by replay, on four cores with `--jobs 4`. **Neither had a result.** The first, of `unsent-delete`, had a hit with two inputs after 25 s. It was stopped at 225 s, when its batch could no longer end in time.

1. Its `grace` is 60 s, so a replay in real time takes 73 s. With `--jobs 4`, five of those take two turns, since [a sleeping replay counts](bugs/jobs-was-exceeded-by-sleeping-replays.md). `bench.found` passes that option. Half of the budget is thus the batch, and the shrinking ended at 50 s.
2. The recording had both a left and a doubled key, as had one of six recordings of a switch with no master. Each strong fault forces one of the two, so both were refused as another bug. The lead had both only by chance, in two of six lone replays, and a refused hit also ends a replay's rounds.
3. Those misses made the whole batch run alone, which takes 365 s.

The second, of `watch-gap`, missed with every strong fault and short guess, and first hit with 34 of 35 inputs after 78 s. That was already too late to shrink. Its batch had one hit, and three replays that ended in a blackhole elsewhere.
Six of the 16 replays of those inputs ended so. Whether those were the same bug is not known, and they did not count.

A strong fault that forces both mishaps was not built. It would pass the rule while the harm came from whichever key is first in the queue, and so could certify the wrong bug.

## Longer outages

A fault that has to span a timer was repeated, and never made longer. Once a lead has missed, its outages and holds are now tried at 2, 4, 8 and 16 times their length, as remedies (`passes/steadying.py`). Of those that do well, the shortest is the simplest.
On a planted bug that comes one time in three, and always with an outage of 1.5 s, 24 of 24 searches ended with an outage of 2 s and no repeat. It was later [tried on a real process](five-minutes-on-four-cores.md#longer-outages). The outages that a strong fault adds keep their length.
