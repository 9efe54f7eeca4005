# Cuts in a crowd, and a timer's turns

**The problem.** [On 600 workers](where-the-time-goes-with-fewer-turns.md#what-stands-in-the-way), the slowest of 40 searches took 47 to 56 s, where the aim is 35. Five things stood in the way. Two have become shorter, and three have not.

The real replays below are from `bench.searching.wide --slots 24 --skip-always --memory`, one search each, on a machine that did other work. The two sides share the answers to equal replays.

## A bug with a timer

Heron's `retired-group` knew its inputs at 14 s, and began its batch at 21 s. We had blamed the halving of its wait, but the timelines showed four other turns: the plainest network, then one wait alone, then a third hit that shared its core with a busy loop, and before those a turn to learn that an input only carried time.

| Change | The turn that it took away |
|---|---|
| Each wait is tried alone at once, on the plainest network, with three replays | 1.4 to 2 s |
| The busy loop moves from the third replay to one that runs beside the batch. Three of the 13 still have it | 1 s, and more where the forms had first to be measured |
| With many slots, each input is left out with ample time in the same turn as without | 1.3 s, in one of the two traces |
| Long waits are cut to a half, a quarter and an eighth side by side, and a share that has missed is not tried again on a plainer form | none in these traces |

Those gains were read from the timelines before and after all four. The changes were not switched off one at a time.

| Seconds to the certificate | Before | After |
|---|---|---|
| `retired-group`, two traces that were used in tuning | 31.2; 28.8 | 26.4; 22.6 |
| `damping-expiry` | 9.9 | 8.0 |
| `stale-retirement` | 13.9 | 12.2 |

The batch of `retired-group` is 8 to 10 s of that, since it sits out the timer in real time. The last change shows only with a wait that is far too long: in a model, 32 s for a timer of 3 s take three turns, and took five.

The first, second and fourth are from [work that was never released](unreleased/exact-results-in-fewer-turns.md#the-turns-of-the-ending). Its other changes to the ending were there already in another form, or were not tried.

## Causes far apart

The more cuts were running, the more each further one kept: up to 80% of the trace. Each was chosen as an even bet, given that the others might miss. But a crowd needs only two or three hits. Shorter cuts end sooner, and their hits share less.

`bench.searching.recorded` plants causes in the outlines of real recordings. These are mean seconds until a hit has 60 inputs or fewer, and worker-seconds, for 12 searches on 30 slots. All were used in tuning. `bench/alternatives/sizes-of-cuts.patch` has the designs that lost.

| A cut keeps at most | Three inputs | Four | Four links | Eight |
|---|---|---|---|---|
| 80%, as before | 16.9; 490 | 20.8; 608 | 16.4; 476 | 45.6; 1,351 |
| the same, with 16 replays at most before the first hit | 20.7; 403 | 27.0; 545 | 19.1; 411 | |
| the same, and its worth is divided by the square of its cost | 12.6; 361 | 23.1; 675 | 18.0; 523 | |
| 40% | 13.0; 371 | 28.6; 841 | 20.3; 592 | |
| the share at which a cause of the expected size is in two cuts of the crowd | 14.5; 418 | 18.3; 531 | 15.2; 439 | 69.4; 2,065 |
| 55% beside eight others, or what gives it a chance of a tenth | 15.0; 432 | 16.9; 488 | 15.5; 447 | 75.5; 2,249 |
| that, for two cuts in three | 15.5; 446 | 18.1; 526 | 16.0; 461 | 60.5; 1,796 |
| **that, while the expected cause has under 4.5 faults** | **15.2; 438** | **17.5; 506** | **15.8; 456** | **44.6; 1,321** |

- **A cap on the number of cuts** saves a tenth to a sixth of the work, and costs a sixth to a third more time. The wait counts for more, so there is none.
- **The smooth rule is the prettier one, and lost.** The imagined causes take too long to learn that a cause has eight faults. So the search gives up its boldness at the first sign of that.
- **Far faults of replicas go first already.** None of the first 12 cuts of three modelled traces kept any of their 6 to 10 restarts.
- **What the recording says of far causes** is in the suspicions (`clues/guesses.py`) from which the causes are drawn. We found nothing to add for a cause that touches nothing which the violation names.

With many slots, **the longest guess now starts beside the shortest ones,** and not a turn later. That brings the first hit of a cause of one kind 1 s forward, and costs every other search one replay that is stopped, and its first plan 0.06 s.

### On causes that were not tuned on

The same model, with three other recordings and seeds from 500, for 15 searches each. Both changes are in "after".

| Cause | Mean seconds, before; after | Worst | Worker-seconds |
|---|---|---|---|
| two inputs | 13.3; 11.6 | 20; 17 | 376; 326 |
| three | 16.7; 14.9 | 25; 23 | 478; 425 |
| four | 21.4; 20.3 | 33; **37** | 619; 587 |
| three of one kind, and the last | 13.4; 11.9 | 24; 21 | 379; 334 |
| any restart, and two more | 25.9; 22.7 | 87; 42 | 754; 660 |
| a burst long ago | 19.9; 18.2 | 27; **32** | 576; 524 |

`bench.minimizing.hard --slots 32 --seed 7300 --runs 8 --guesses on` has no overlapped bursts, and runs to the certificate. Its median for four inputs far apart went from 31 to 27 s, and that for any restart **from 35 to 43 s**. The other 14 cases stayed within 3 s. All 128 results were exact, against 127.

With real replays, the blind bug of the main job went from 23.5 to 22.1 s, and from 427 to 394 worker-seconds. That is one search, of a trace that was used in tuning. No untuned far cause was searched with real replays both before and after.

**So the gain is about a tenth, where a third was needed.** The first wave of long replays is still half of the wait, and only a cheaper replay shortens it much.

## The first replay

These are CPU seconds for one trace, on a busy machine.

| Reading | Study | Outline | Packing | The search's start and first plan | A replaying worker's reading |
|---|---|---|---|---|---|
| 0.19 | 0.39 | 0.40 | 0.02 | 0.18 | 0.01 |

The profile showed no one function worth the tuning. The outline needs the study's profile for its strong faults, so a second worker could take only the diagnosis, which would save 0.25 s for one more task and one more reading. That was not built. With the upload's 1.5 s, **the first replay cannot start before about 2.7 s, and the aim of 2 s is missed.**

## Bugs that come by chance

Nothing was built for these, since [wider turns had gained next to nothing](fewer-replays-in-a-row.md#what-failed). A real search of `rollback-order` knew its inputs at 5 s and began its batch at 13 s, after ten turns. Six of them were the contest of remedies, whose every turn needs the misses of the one before.

The changes above leave such bugs as they were. This is `bench.searching.model --slots 24 --runs 24`, and all 144 results were exact:

| Bug | Median seconds, before; after | Worst | Replays |
|---|---|---|---|
| a race that is won 85% of the time | 25; 24 | 47; 44 | 171; 158 |
| 75% | 35; 35 | 51; **79** | 253; 266 |
| 40%, with an input that helps | 40; 39 | 77; 76 | 253; 259 |

## On 600 workers

**[The main job](where-the-time-goes-at-the-release.md) did not gain:** the slowest took 53 to 68 s where no guess helps, and 59 s where guesses do. The seeds were others, and the hosts were busier, so the runs say little about a change of a tenth. `retired-group` took 43 to 53 s. The slowest searches of three runs were of bugs that came by chance, with 287 to 503 replays. We looked whether the later busy loop had let them waste a batch. Of the six searches with over 280 replays, four began no batch until their last 10 s, and two needed three batches. So it is not the main cause, but it has not been ruled out for those two. Four of the 200 results kept extra inputs, against two before.

## Are the results as good?

The rules of a certificate are as they were, and so are the misses behind "no input can go". Of the 400 bugs of `bench.searching.random_bugs` from seed 74001 that have 15 slots:

| | Before | After |
|---|---|---|
| A needless input; one that is called needed | 8; 0 | 9; **1** |
| No result, though one could be had | 10 | 11 |
| Back in under 90%, though it can repeat | 28 | 33 |
| Dependable bugs whose result repeats | 6 | 5 |
| Mean replays | 162 | 167 |

Any change gives each search other luck, and differences of this size come from that alone. The one false claim is of a trace with a rate of 80% that hit 15 times in a row. Another 400 bugs from seed 73001, on any number of slots, had 10 needless inputs against 7, and one false claim against none. That comparison includes changes to the search on one machine, and that search had four slots and no waits.
