# Making many slots count

**The problem.** On 600 workers a job has 15 slots or more, and its wait is rounds, and not work. But
going from 15 slots to 40 hardly shortened it. A simulated search's log showed why: in a wide round the
cuts kept 84, 86, 90, 91, 93 and 96 of 100 inputs, and nearly all of them hit. Each cut was sized as if all
those still running would miss, so the thirtieth believed in a dozen needed inputs, and dared nothing.

## Options

`python -m bench.minimizing.simulated`, 20 seeds that were not used in tuning. Each cell is the mean wait
and the seconds of replay. "Hinted" causes are among 25 decoys, as when the guesses work.

| Inputs needed | Slots | Before | Shorter ending only (`--timid`) | **And bold, crossing cuts** |
|---|---|---|---|---|
| 3, hinted | 4 | 61 s, 227 | 57 s, 213 | 54 s, 202 |
| | 15 | 35 s, 410 | 33 s, 403 | 30 s, 358 |
| | 40 | 33 s, 851 | 31 s, 845 | 26 s, 681 |
| 8, hinted | 15 | 46 s, 543 | 43 s, 556 | 39 s, 504 |
| 3, hinted, hits 65% of the time | 15 | 57 s, 658 | 55 s, 635 | 50 s, 556 |
| 4 of 1,000, no hints | 4 | 172 s, 674 | 166 s, 648 | 149 s, 580 |
| | 15 | 90 s, 1,210 | 87 s, 1,204 | 66 s, 897 |
| | 40 | 75 s, 2,412 | 72 s, 2,427 | 51 s, 1,474 |
| 10 of 300, no hints | 15 | 84 s, 1,119 | 81 s, 1,139 | 70 s, 974 |

Of the 300 searches in each column, all were exact but one flaky one, before.

**Bold cuts.** What is supposed of the running replays now decides only *which* parts a cut leaves out.
Its size comes from what is known, so each cut of a round is about an even bet. **Crossing cuts.** With that
alone, the second pass over the inputs repeated the first pass's blocks. A little fixed noise in the order
makes the cuts cross, as in a random group test: 77 s against 68 without hints, on the tuning seeds. Keeping
every second or third cut timid, as a hedge against a wrong prior, was no better than none. The gain is
largest where the guesses fail, which is where it is wanted.

**A shorter ending.** Single inputs are cut on the slots that the last cuts of pairs leave free. A guess
at the orderings gets its whole run of tries at once, on spare slots. No batch is spent on the lead with all its
orderings while a guess with fewer has yet to miss, nor on a second result along the way when the lead is
down to six inputs. When a timer's gap is shortened, the misses that had the longer gap still count.

Sparing that batch went too far at first: a short search then had no result until its very last one. A test that interrupts a search after
its first result found that, and a second fault behind it: resumed after its end, `winnow minimize` told nothing of its result. A search with no
result yet now spends the batch, as it used to. The table and the runs on VMs are from before that, so they lack five replays in such searches.

## What did not work

We expected the most from **looking ahead**: while the last cuts run, start the checks and the orderings of
the present lead. At 15 slots it gave 39.7 s against 37.6, for 17% more replays. The lead changed under it
nearly every time, and its replays then held the slots that the next cuts wanted. Allowing it only when the
lead was likely to stand made it harmless and useless, and it is gone.

The test that a bug with a 15% rate is certified in at most 5 of 20 searches gave 7 at one step on the way.
Over 150 seeds it is 19 before and 20 after, so that was chance, and the test is as it was.

## On the farm

A job that is done goes on looking for a smaller topology, on spare workers. Those searches counted as jobs
when the idle workers were divided, so the slowest of 40 jobs was offered a fortieth of them. They now come
last. And a job gets 64 slots at most: alone on 600 workers it could have spent its 5,000 attempts in nine rounds.

## The flaky bug is the tail

In a rehearsal on 100 VMs the four slowest of 40 jobs were all of the bug that hits two times in three. The
slowest had its three inputs after 99 s, and ended after 172 s with eight. Its lead had missed 9 of 16 and a
larger control only 2 of 16, so the search took it that something helpful had been cut. Meanwhile the same three inputs
with fewer orderings were hitting four times in five. Such a record now clears a lead. That mends the case that
we saw, and not the class: of 300 simulated searches at a rate of 56%, before and after alike, six end with one input too
many, one with three, and one with thirty. A control that is lucky enough cannot be told from a real one.
