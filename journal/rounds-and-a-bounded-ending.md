# Rounds, and a bounded ending

**The problem.** On 600 workers the median job knew its inputs after 35 s and had its certificate after 83. Beside etcd or ZooKeeper, where a start takes 6 to 15 s, 17 of 60 searches were done in five minutes.
The logs of [the one-loop search](one-loop.md) showed three causes.

1. All questions were put to the lead, and the lead moved whenever it lost a switch, a seed or an ordering. Each move had every input left out again, and measured the rate again.
2. Each trace was judged by its own replays. For a bug that comes three times in four, one of thirty remedies hits eight times in a row by luck, becomes the lead, and starts it all again.
3. A bug that stayed at 30 to 75% had no way to a dependable result at all.

## The design

| Part | What it does | Where |
|---|---|---|
| the opening | tries [strong faults](stronger-faults.md) and the fuzzer's own words first if starts are dear or the recording has an accident, and the suspect inputs first otherwise | `passes/opening.py` |
| restraint | starts no further proposal once one of those running is 90% sure to replace the lead | `scheduler.py` |
| two counts | counts every replay by its first round, and those with rounds also by all of them. All passes work unchanged on either count | `workbench.py` |
| sureness | one Bayesian estimate, over all traces that have hit, of which hit nearly always | `evidence/sureness.py` |
| settled questions | builds cuts and remedies on an *anchor*, the first trace with the lead's inputs that did as well. A miss also counts against each trace that has less of everything | `workbench.py`, `Trial.covers` |
| an early batch | starts the certificate after three hits, beside the last questions. Its five replays are among the 13 hits that a result needs | `certifying.py` |
| a repeat | certifies a trace that stays unreliable with up to 18 rounds | `certifying.py` |
| effort | leaves a small trace as it is if starts are dear | `effort.py` |

Sureness took the place of the rules for traces "left to chance", for outdone orderings, for bad rewrites and for proving a remedy.

## Options

| Question | Options | Chosen |
|---|---|---|
| What shares a start? | different candidates, as growing sets; or one candidate several times | One candidate. Such a run is an ordinary subsequence with its own identity and log, so the farm, its audits and promise 3 needed no change, and a hit cannot rest on other inputs. We reckoned that different candidates would save a further fifth of the starts, and **did not build that** |
| Is a hit in a later round a lead? | always; never; or only if first rounds do badly | The last. "Link down" repeated is a flap, and repeated often enough it trips any counter, so with "always" the cuts drop needed inputs |
| The two replays that run alone on one machine | within the batch, as before; or before it, with time skipped | Before, if skipping halves them. With a `grace` of 60 s, three turns in real time took 240 s of a budget of 300. For the same reason it now takes two lone misses, and not one, to make the whole batch run alone |
| Logs of near misses | a second report after the result; or beside the batch | Beside. They skip idle time and end first. A second report would be assembled and checked again, and the job would not be done sooner. With few slots the result does wait for those three replays |

## What went wrong on the way

**The first draft kept a moving lead, and only added rounds and the early batch.** For a bug of 75% with one cure it took 758 replays, against 544 before, with eleven batches in the mean. That is what led to sureness and the anchor.

**A cure was shrunk one ordering at a time, with a certificate for each step.** The cure alone had been ruled out by the miss of another remedy, which had "more of everything". An added ordering can spoil a race, so only equal additions cover each other.

**The logs of near misses opened the orderings again** when one of them hit, and each time there was a new batch. Such a hit is now ignored unless it lacks an input.

**Simplifying a dear trace cost half of its replays, and lowered its rate.** On Gannet a strong form hit in the first seven replays. Fewer switches, a simpler fault and one ordering less then gave a form that missed one time in three, and it took 40 more replays to go back. On OVSDB, a strong fault without one of its orderings missed one time in 7 to 20, which no affordable number of replays can see. Hence `effort.py`.

**Results that repeat slipped to other bugs.** An independent check built a toy with one bug at 30%, and another at the fifth failure of a link. The search dropped an input and certified the second. A trace is now given up once its first rounds have missed too often beside a larger one that has hit in a first round, and a result that never hit in a first round states its doubt. Of 320 random models, 16 lacked an input before, and 5 after the first form of that rule.

**Early batches for unreliable traces used up the six that may fail,** just before the cure was found. So did results along the way, which cost a bug of 50% its exact result in several searches of 200. Only a sure or a repeating trace now gets its batch early.

**A first round's rate mixed the two clocks,** so that a bug which always came with time skipped had too high a rate. It is now of real time alone, and so mostly of five replays.

## The figures

### The model

`python -m bench.searching.model`: three causes among 200 inputs, on 15 slots. A dear start takes 15 s. Each cell has the median wait in seconds, the mean replays, and the good results.
The first two columns are of the 20 seeds that were used in tuning, and "now" includes the new cuts. The others are of 40 fresh ones (`--seed 2000 --runs 40 --without PART`).

| The bug | Before | Now | Now, fresh | No rounds | No restraint | No covering misses | No batch beside open questions |
|---|---|---|---|---|---|---|---|
| sure | 20, 111, 20 | 19, 94, 20 | 20, 94, 40 | 20, 94, 40 | 20, 99, 40 | 20, 98, 40 | 21, 94, 40 |
| a race | 20, 119, 20 | **22**, 109, 20 | 22, 105, 40 | 22, 105, 40 | 22, 112, 40 | 21, 109, 40 | 22, 105, 40 |
| 75% | 67, 346, 0 | 57, 270, 19 | 54, 271, 39 | 56, 270, 0 | 53, 274, 39 | 56, 272, 40 | 61, 269, 38 |
| 75%, with a cure | 96, 544, 10 | 63, 306, 19 | 60, 319, 39 | 58, 314, 33 | 58, 315, 39 | 60, 338, 38 | 63, 303, 35 |
| dear, sure | 239, 120, 20 | **251**, 98, 20 | 252, 101, 40 | 240, 104, 40 | 243, 101, 40 | 250, 105, 40 | 267, 101, 40 |
| dear, 75% | 566, 356, 0 | 358, 162, 19 | 354, 160, 40 | 335, 175, 0 | 337, 160, 38 | 357, 165, 39 | 362, 158, 40 |
| dear, 30% | 707, 523, 0 | 452, 217, 19 | 424, 206, 39 | 589, 360, 0 | 425, 215, 39 | 432, 210, 40 | 474, 205, 39 |

- **Rounds earn the most:** every good result of a bug that tosses a coin, and two fifths of the replays of a rare one. Restraint and covering misses each save up to 6% of the replays, and the early batch up to a tenth of the wait.
- The cure was found in 32 of 40 searches, and was in 10 of 20. Seven of the others repeat.
- Sureness and the anchor cannot be switched off, and were not measured alone. Nor was the opening: the model has no burst or strong fault that gives the cause away, so about 60 of its replays go to finding the inputs.
- A bug that comes every other time and cannot be repeated gets 194 exact results in 200 (`bench.minimizing.simulated --seed 2000`). **The others fall back on a longer trace, which is then not shrunk.** On the seeds of its test it has 192, where 190 are needed.

### Kestrel's ten bugs at full size

`bench.main` with one trace of each bug, seed 7100, on 28 workers of one machine with 32 cores. Three runs of each, in turns. The newer commit also has cheaper replays and leased machines, and lacks the bound on contenders.

| | `2683dbf` | `c7512d0` |
|---|---|---|
| Slowest wait | 101 s, 66 s, over 150 s | 35 s, 68 s, 50 s |
| Median wait | 50, 41, 57 s | 27, 30, 31 s |
| Exact | 29 of 30 | 30 of 30 |
| Orderings in all results | 9, 10, 12 | 8, 9, 8 |
| Worker-seconds | 2,319, 1,536, 2,677 | 773, 1,481, 1,192 |
| Replays | 1,151, 989, 1,513 | 649, **1,432**, 992 |

**The aim of 20 s is missed.** Twenty seconds on 28 workers are 560 worker-seconds, and the seven easy jobs alone take about 430. Their replays fell only from about 55 to 45, so most of their gain is in cheaper replays.
The tail is still the bugs that come by chance: `rollback-order` took 162 to 338 replays, and `half-handshake` once took 719.

### Real stacks

While tuning, with `bench.searching.wide`, six searches of Osprey and Gannet reached 4 to 6 events in 25 to 63 replays, for 200 to 1,000 core-seconds. They were not audited.
Eight fresh failures were then minimized once by the command, with 3 to 5 cores for 360 s. Osprey had 4 of 4 certified and 3 good, and **Gannet 2 of 4 certified.** `2683dbf` certified 3 of the 8.
The logs of Gannet's two were not kept. We then fixed two things that could explain them, and **did not show that they do**: one lone miss made a whole batch run alone, and a long first hit put a search in a hurry for good.

## What is not done

- The ending is bounded by counts of remedies, of their replays and of batches, and not by a fixed number of turns. A bug at 75% still takes about 270 replays, of which over half look for a cure.
- The search is no smaller than it was.
- It has not been tried on 30 fresh failures of each controller. [Redis](a-first-try-on-redis.md) is the only new stack that it has met.
