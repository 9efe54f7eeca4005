# A rare bug behind 1,000 duplicates

**The problem.** Workers are shared among groups of failures that look alike, and a group's jobs began oldest first. Three of the
sample controller's bugs look the same: a frame sent onto a dead link. So a rare one of them waited for the whole flood, and what
tells two bugs apart, the result, was known only when the wait was over.

## The order of work

`python -m bench.alternatives.flood_orders`: the real coordinators and searches in simulated time, on 100 workers, with replays of 3 s.
The rare bug takes 21 s on an idle farm. One run each.

| The next job is | Rare one after 300 duplicates | After 800 |
|---|---|---|
| the oldest | 363 s | 855 s |
| the newest | 850 s | 318 s |
| whichever's turn it is, with turns of a few replays | not run | 1,056 s |
| **the one that a probe could not explain** | **121 s** | **202 s** |

Either order of arrival has a bad place in the flood. Short turns are worst: the rare search is no shorter than the others, so all end
together. Probes still go through the flood in order, but at about a quarter of the time for each job. With 600 workers the wait after 800
is 52 s. On an earlier build it was 319 s with 100 when duplicates reproduced only 70% of the time (14 of them were not known again).

Until a group has two results there is nothing to probe for, and 64 jobs that share the workers equally all finish late. So the oldest
jobs with no room go to the front meanwhile. With 10 real workers, that first stage was still 95 s of a wait of 252 s.

With real replays (`python -m bench.flood --size small`, on one machine with a load of 45 to 97 on 32 cores; every answer exact):

| Workers, duplicates | Another invariant: idle, flooded | The same looks: idle, flooded | Duplicates probed, and known as such |
|---|---|---|---|
| 10, 200 (the first version) | 22, 31 s and 27, 43 s | 48, 308 s and 16, 252 s | 134, 134 |
| 8, 120 | 28, 47 s | 46, 241 s and 15, 225 s | 55, 55 |

With room for only three jobs and `--to-the-end`, all 16 duplicates finished, ten of them after a probe, and all were exact. The other invariant took 1.74 times
its idle wait there: on eight workers, half the farm is less than one search can use.

At full size, on 100 one-core VMs, with 1,000 duplicates made of 20 recordings (one run): another invariant took 23 and 32 s, against 19 and 26 s
idle. The same looks took 204 and 237 s, against 30 and 22 s. All 933 duplicates that were probed were known as such.

## Which probe

`python -m bench.alternatives.other_probes`: real replays of nine full-size traces of those three bugs, each against each bug's cause,
on a machine with a load of 50 to 95 on 32 cores.

| A trace is a duplicate if | Duplicates known | Other bugs taken for duplicates | Seconds for a duplicate |
|---|---|---|---|
| it has inputs like the cause; no replay | 9 of 9 | 14 of 18 | 0 |
| its 12 most suspect inputs of the cause's kinds fail | 8 of 9 | 6 of 18 | 5.5 |
| the whole trace no longer fails without its match | 9 of 9 | 9 of 18 | 48.9 |
| **its match fails alone, and not with an input less** | **9 of 9** | **0 of 18** | **8.3** |

The third is the obvious question, "does it still fail without the known cause?", and it lost twice over. It needs the longest replay
there is. And bugs that look alike share inputs: all three end with the same link going down, so taking a match away cures the other bugs too.
The winner's replays are not wasted either, since the job's search starts from that hit and needs those misses.

The first matcher ranked by suspicion alone, and the true cause came third or fourth in 4 of 46 traces. Preferring an input that touches
what the witness names, where the cause's did, left one that came second. With a later change, to take only the latest inputs on one
thing, all came first. Those are the traces that it was tuned on.

## That test is too kind

A planted cause is always the same inputs. Of 22 traces that the fuzzer found, the planted cause of their own bug explained **3, and 4 on a second go**.
Their races are won by luck, or need a hold, or come by another road. In such a flood nearly everything would be "novel", which orders nothing.

So the third way came back in a cheap form: the ten most suspect inputs, without a whole kind of input that the known cause needs. A hit
there is evidence of another cause however badly the duplicates replay, and such a job goes ahead of those that are merely unexplained.
Against one dead-link bug's cause:

| Traces | Novel | Unexplained | Duplicate |
|---|---|---|---|
| that bug, found by the fuzzer | 0 | 3 | 1 |
| another dead-link bug, planted | 6 | 0 | 0 |
| three other bugs, found by the fuzzer (they look different, and only stand in here) | 6 | 12 | 0 |

So in a flood from the fuzzer, a rare bug is picked out if its own cause is among the first guesses, which it was in a third of these. Otherwise it waits
much as before. These probes took 4 to 18 s. Causes learned from the fuzzer's own results may do better; that was not measured here.

**Ending alike.** What a replay cannot bring back can often be read off the trace: the last inputs on what the witness names, and whether they raced. A trace that no probe
explains, but that ends as a known cause does, now waits behind those that do not. It is not called a duplicate, or a rare bug that merely looks like a planted flood would lose its place.
`python -m bench.morning.probes found --known night`, on 19 fresh traces from the fuzzer, with planted causes, at a load of 40:

| Known cause | Its own traces: duplicate, alike, unexplained | The other two bugs': alike, unexplained |
|---|---|---|
| `lost-update` | 2, 7, 5 | 0, 5 |
| `damping-expiry` | 0, 3, 0 | 5, 11 |
| `takeover-gap` | 0, 1, 1 | 1, 16 |

So 13 of 19 duplicates step back, where 2 did, and so do 6 of 38 other bugs. None was shown to be novel. By that count a rare bug waits for about a third of such a flood. Its wait was not measured.

## A bug that looks different

It has had a group of its own all along, and we expected nothing to be left to do. But an idle farm gives a search hundreds of workers
for its guesses, and a flood leaves none spare. With 200 simulated workers, two searches that had no hints took 45 and 42 s, against 22 s idle.
Now, while any group has a queue, a new group's first job may spend its share on guesses. In the runs of the first table such a job takes
29 s idle, 46 to 48 s without this, and 32 and 37 s with it.

## Searches that never end

A trace that seldom reproduces can use 5,000 replays, and a few of them would hold every place in front. After 400 replays and 90 s a search is
set aside while look-alikes wait. At first it gave way only to jobs that might be new. A test with ten endless searches showed that
those which had been set aside then never came back, as the rest did not give way to them. Now it gives way to any.

## What is left

- Jobs that were admitted before the queue formed are not probed. A rare bug among the first 64 of a flood shares half the group's workers with
  the other 63. By arithmetic that is within 15 minutes from about 50 workers up.
- The lanes get equal parts. Giving probes more was not tried.
- `python -m bench.farm.simulate --flooded` crashes nodes while jobs are probed and set aside: 650 schedules, 150 of them on the final build, with no promise broken.
