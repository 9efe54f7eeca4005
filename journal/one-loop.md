# The search as one loop

**The problem.** The search had a good median and a bad tail, and each hard case had added a pass. `Search._improve` was a ladder with five exits for "making it dependable". Every pass counted its own
replays and had its own idea of "small". It had also got worse unseen: of a planted bug that comes every other time, [146 results in 200 were exact](hunting-false-answers.md#the-search-had-got-worse-and-its-test-hid-it), where 185 had been.

The earlier search is in `5541825`. The ledger, the certificate, the group testing and the clues from the trace are the same in both.

## What replaced it

A pass yields candidates, each with a guess at its chance, and does nothing else. One scheduler revises that chance by the candidate's replays, with the same formula for all, and drops a proposal at one in 200.
That one number took the place of a count of tries in every pass. One rule picks the lead.

| Question | Options | Chosen |
|---|---|---|
| Which proposal gets the next slot? | the greatest gain per second, over all passes; or the passes in a fixed order | The order. A pass that is cut short because the slots are full has not shown all its chances, so a late and cheap one, such as measuring, would outbid the cuts. We argued this, and did not build the other. Gain per second still chooses among the ways to cut |
| When may a later pass run? | when the earlier ones are done; or always; or while the lead is likely to outlast them | The last. The chances that the passes state say so, and no pass needs to know of another |
| One model of all rates? | a posterior over every input's effect; or each candidate's counts, pooled with those of the same faults | The counts. The first was only sketched: an input that helps is lost once, and then all later leads lack it, so their misses are not independent |
| How many batches may fail? | four, as before; or six | Six. At a rate of 50% a batch fails every other time, so four give 187 results in 200 at best. The guard against luck is now the pooled rate, which must be 35%. Of bugs that come at 30% and at 15%, fewer are certified than before |

## What went wrong on the way

**A miss ends sooner than a hit,** which waits out its grace. So when eight replays of a lead ran side by side, the first answers were all its misses. The lead looked shaky, remedies began, and a larger lead seemed better.
A candidate's answers are now counted in the order in which its replays started.

**To leave out the first hit, and keep the misses before it, made every rate look low:** 46% for 50%. That was enough to refuse some exact leads their batch. Pooled rates now start after the first hit.

**The champion is the luckiest of many.** At a difference of 2.5 standard errors, a large lead at 10 of 12 now and then overruled the exact one, and the search went back to cut it all again, with six hits for each step.
It now takes three standard errors against all candidates with the smaller lead's faults together, and the champion is measured further before it is believed.

**Three hits were too few** once a weaker candidate was known, as [before](dependable-first.md). Dozens of cuts are tried, one of them is lucky, and one search spent all its 5,000 replays on such leads. It now takes odds of 144 to 1.

**Each step of the orderings was proved with four hits,** which doubled the replays for `lost-update`. One hit is now enough until the same faults have both hit and missed.

**A result along the way held the search up** while its batch ran, and a lead whose misses ended in another violation got remedies when it needed cuts. Both showed only on failures that the fuzzer had found.

**The farm's guard against a job that kills its workers had passed its test by luck.** It held a job back once all its workers were silent, but each new worker had only just been heard from. With the new search,
the test's other job freed its workers a moment sooner, and 66 died in place of 23. The guard now acts when most of them are silent.

**Two results of one size were reported in turn, for ever.** It happened once in 55 searches of found failures, when the time ran out with two certified leads, and wrote a gigabyte of log. No planted bug had shown it. Each report must now be simpler than the last.

## The figures

Each row is one run, on seeds that were not used in tuning, on VMs of 8 cores. The new search is `02f4505`.

### The planted stand-in

`python -m bench.minimizing.simulated --slots 15 --seed 2000 --runs 40`, and 200 runs for the first row. The earlier search is `d16266d`. Waits and replays are means.

| The bug | Exact: earlier, new | Wait in seconds | Replays | Orderings left |
|---|---|---|---|---|
| comes at 50%; of 200 | 132, **196** | 112, 88 | 448, 388 | 4.4, 0.6 |
| comes at 70% | 37, 39 | 91, 80 | 329, 269 | 8.0, 0.2 |
| comes at 90% | 40, 40 | 53, **71** | 184, **224** | 1.0, 0.3 |
| comes at 30%; certified at all | 7, 5 | 114, 120 | 417, **530** | |
| comes at 15%; certified at all | 2, 0 | 113, 58 | 518, 345 | |
| 3 inputs among 25 suspects | 40, 40 | 28, 29 | 92, **107** | |
| 8 inputs among 25 suspects | 40, 40 | 36, **41** | 145, **167** | |
| 4 of 1,000, no hints | 40, 40 | 72, 75 | 165, **182** | |
| 10 of 300, no hints | 40, 40 | 76, 77 | 269, 277 | |
| one race | 40, 40 | 43, 39 | 154, 160 | 1, 1 |
| two races | 40, 40 | 50, 49 | 166, **198** | 2, 2 |
| a race that luck wins 85% of the time; its ordering is kept | 12, 20 | 37, **48** | 130, **178** | |
| needs a timer | 40, 40 | 164, 151 | 289, 204 | 1, 1 |
| 40% without one more input, and 100% with it | 33, 38 | 138, 109 | 487, 443 | |
| 26% without it, and 85% with it | 34, 39 | 84, **98** | 358, 391 | |

So it is far more often right on flaky bugs, and **spends a tenth to a third more on easy ones** when it has slots to spare. The slowest of the 200 in the first row waited 777 s, against 318.
At `02f4505`, a few searches in 100 of a bug with a helping input ran for thousands of replays. They had gone back to a large lead, and the lucky hits of dozens of earlier leads without that input
made it look the most needless of all. Such hits are now left out of the belief, and none of 80 searches then took over 900 replays. The table is from before that, and only the budget bounds a search.

A plan takes 1.2 to 2.5 times the CPU that it did. A coordinator hardly notices: with 200 stand-in workers and over 120 active jobs it spent 2.49 ms on an attempt, against 2.42
(`bench.farm.scale --workers 200 --jobs 600 --seconds 30 --coordinators 1 --replay-s 1`, once each, on a busy machine).

### Failures that the fuzzer found

```text
python -m bench.found collect out/found --subjects kestrel400 --seeds 1001-1072
python -m bench.found collect out/found --subjects heron --seeds 1001-1032
python -m bench.found minimize out/found --options='-j 1 --max-seconds 400'
```

Both searches had the same traces, one core each, and the clock that skips idle time. The earlier one is `2446222` for Kestrel and `d16266d` for Heron. Kestrel's `tenth-move`, which is nearly half of its failures and always easy, is left out,
so these shares are lower than a night's.

| Earlier, new | Kestrel, 400 switches | Heron |
|---|---|---|
| Failures | 32 | 23 |
| Certified | 23, 25 | 17, 19 |
| Of those: back in 18 of 20 | 22, 23 | 16, 17 |
| at most a dozen events | 22, 24 | 15, 18 |
| no more inputs than were planted, where the bug is known | 19, 20 | 12 of 15, 15 of 17 |
| the export fails in 4 of 5 | 22, 25 | 16, 17 |
| of another bug by the controller's notes, or failing with the bug off | none | none |
| CPU seconds for a failure: mean | 210, 154 | 181, 150 |
| median | 190, 120 | 91, 88 |

The search of Heron that reported for ever counts as not certified, and is not in the CPU seconds. **The aims were 98% certified and 100 core-seconds, and both are missed.** Two more results in each column could be chance; the CPU is the clearer gain.
In the logs that we read of such searches in tuning, the first hit came late or the leads came back in a tenth to a third of their replays, and no remedy lifted that.

On Osprey, with two cores and 300 s each, **neither search certified any of four fresh failures.** A hit takes 8 to 13 s there. In the two logs that we read, the new one was down to two inputs, and one had three hits of its batch when the time ran out, so the time for a certificate is set aside too late. An earlier draft and `efcab87` each certified six of eight tuning failures in real time, with 0 and 36 orderings in all.
That is too little to say which is better there.

### Causes far apart

One run each, four replays at a time: `bench.second_controller --close --noise 600` for Heron, and `bench.minimizing --size full` for Kestrel. All ended with as many inputs as were planted.

| Seconds (replays) | Earlier | New |
|---|---|---|
| `spent-guards`, seeds 2001 and 2002 | 79 (79), 221 (73) | 71 (83), 158 (83) |
| `retired-group`, 2001 | 42 (40) | 42 (40) |
| `leaked-grant`, 2001 | 16 (70) | 20 (84) |
| `stale-retirement`, 2001 | 38 (90) | 35 (93) |

### What each kind of candidate earns

`python -m bench.minimizing.credit` reads the logs of those 54 searches, and counts the bugs for which a kind's candidate ever became the lead. That is weaker than leaving the kind out, which we did not do.

| Kind | Replays | Bugs for which it won |
|---|---|---|
| the lead again | 1,199 | |
| cuts | 977 | 13 |
| the first guesses, on few switches and on all | 702 | 13 |
| each input left out | 554 | 6 |
| late messages, on a lead; before any hit | 458; 93 | 5; **1** |
| orderings: none; built up; cut down | 162; 342; 307 | 5; 9; 6 |
| fewer seeds; one seed for all | 284; 4 | 13; **1** |
| fewer switches | 200 | 13 |
| simpler faults | 146 | 8 |
| more time | 65 | 3 |
| an input less on fewer paths | 57 | **none**; four in tuning |
| one awaited event | 46 | **1** |
| learned orderings | 35 | **1**, and a failure of no known bug |
| most of the trace | 35 | 2 |
| without the gaps | 20 | 2 |
| larger leads; an input in place of many orderings; confined faults | 5; 0; 0 | **none** |

The bold ones have not earned their place here, and are the first to try deleting. All but two have a planted test that needs them, and confined faults need a controller of several processes.
Two kinds are gone: a check of idle inputs with halved gaps, and the early try with no orderings at all. Nor is the wait at the end of a cut shortened any more, since the clock skips it.

## What is not done

- **It is not half the size.** The policy (`search.py`, the scheduler, the passes and the evidence) went from 1,591 lines of code to 1,320, and from 89 named numbers to 39. But the chances that the passes state are some thirty numbers more.
- What one search learns about a controller is no prior for the next.
- The measuring replays all get the same CPU, so [a rate can still hang on the machine's load](hunting-false-answers.md#a-certified-result-that-missed-three-times).
- A trace that comes back one time in ten is given up only after some 400 replays.
