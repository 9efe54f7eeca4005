# Rounds, and a bounded ending

**The problem.** On 600 workers the median job knew its inputs after 35 s and had its certificate after 83. Beside etcd or ZooKeeper, where a start takes 6 to 15 s, 17 of 60 searches were done in five minutes.
The logs of [the one-loop search](one-loop.md) showed three causes.

1. All questions were put to the lead, and the lead moved whenever it lost a switch, a seed or an ordering. Each move had every input left out again, and measured the rate again.
2. Each trace was judged by its own replays. For a bug that comes three times in four, one of thirty remedies hits eight times in a row by luck, becomes the lead, and starts it all again.
3. A bug that stayed at 30 to 75% had no way to a dependable result at all.

## The design

| Part | What it does | Where |
|---|---|---|
| the opening | tries [strong faults](README.md) and the fuzzer's own words first if starts are dear or the recording has an accident, and the suspect inputs first otherwise | `passes/opening.py` |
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
| The two replays that run alone on one machine | within the batch, as before; or before it, with time skipped | Before, if skipping halves them. With a `grace` of 60 s, three turns in real time took 240 s of a budget of 300 |
| Logs of near misses | a second report after the result; or beside the batch | Beside. They skip idle time and end first. A second report would be assembled and checked again, and the job would not be done sooner. With few slots the result does wait for those three replays |

## What went wrong on the way

**The first draft kept a moving lead, and only added rounds and the early batch.** For a bug of 75% with one cure it took 758 replays, against 544 before, with eleven batches in a search. That is what led to sureness and the anchor.

**A cure was shrunk one ordering at a time, with a certificate for each step.** The cure alone had been ruled out by the miss of another remedy, which had "more of everything". An added ordering can spoil a race, so only equal additions cover each other.

**The logs of near misses opened the orderings again** when one of them hit, and so did a batch for each. Such a hit is now ignored unless it lacks an input.

**Simplifying a dear trace cost half of its replays, and lowered its rate.** On Gannet a strong form hit in the first seven replays. Fewer switches, a simpler fault and one ordering less then gave a form that missed one time in three, and it took 40 more replays to go back. On OVSDB, a strong fault without one of its orderings missed one time in 7 to 20, which no affordable number of replays can see. Hence `effort.py`.

**Results that repeat slipped to other bugs.** An independent check built a toy with one bug at 30%, and another at the fifth failure of a link. The search dropped an input and certified the second. A trace is now given up once its first rounds have missed too often beside a larger one that has hit in a first round, and a result that never hit in a first round states its doubt. Of 320 random models, 16 lacked an input before, and 5 after the first form of that rule.

**Early batches for unreliable traces used up the six that may fail,** just before the cure was found. Only a sure or a repeating trace now gets its batch early.

**A first round's rate mixed the two clocks,** so that a bug which always came with time skipped had too high a rate. It is now of real time alone, and so mostly of five replays.

## The figures

