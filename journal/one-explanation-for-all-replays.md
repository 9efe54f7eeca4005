# One explanation for all replays

**The problem.** [The bounded ending](rounds-and-a-bounded-ending.md) was not of fixed length. Timelines of Kestrel's ten bugs with real replays (`bench.searching.wide`, four slots) showed eight searches of 35 to 72 replays, one of 217 and one of 368.
The long two spread their replays over some eighty forms of one trace, and judged each form by its own hits. Whenever a larger trace seemed better, the cuts began again.
Models showed wrong answers too: a needless input that was called needed, a missing input, and 2 searches in 450 that did not end.

## The design

While a search cuts, a hit proves that all that was left out is needless. While it looks for what makes a bug dependable, a miss proves that nothing in the trace does. Both are group tests, so they are now two steps, and the first is never undone.

| Part | What it does | What it replaces |
|---|---|---|
| `evidence/explanations.py` | weighs, for all replays together, "one rate" against "ingredient X, or X and Y, raises it" | sureness by a trace's own hits; the champion, outdone families, misleading hits, three sets of odds |
| `passes/restoring.py` | puts dropped inputs and orderings back by halving | going back to a larger trace, and cutting it anew under a strict test |
| `passes/steadying.py` | one contest of remedies with a budget. Each is out at its first miss | remedies and contenders, with their own tests and five limits |
| `passes/needed.py` | leaves each input out once, and once more with time. It adds misses until chance is under 0.1% | two or three replays for each input and for each pair, and a control beside them |
| `finishing.why_no_smaller` | works out the result's claim from those misses | a sentence that was chosen by the search's state |

Once rounds have misled a search, it goes by first rounds for good. It used to give up only the misleading trace, and then tried every other subset in rounds.
After a failed batch it offers the same inputs with one recorded ordering more, so that it does not fall back on a longer trace.

**The time limit.** A batch that repeats ends with its slowest replay, and the time that is set aside now allows for that. If three have hit and time is short, the others begin no further round, and count as misses.
A hurried search also hopped from form to form, since each seemed quicker until it had been measured. One slow hit had been taken for the length of every round.

## What each step gained

Unless it says otherwise, a figure is of one search with real replays, on a trace that was used in tuning.

| Step | Before | After |
|---|---|---|
| two replays for each input, and no pairs or controls: `damping-expiry`; `assumed-master` | 47; 39 replays | 34; 29 |
| halving, on the model's bug of 40% with a helping input, 8 to 12 seeds | 470 replays | 213 |
| the common explanation, on a race that is won 85% of the time by luck: good results | 5 of 12 | 12 of 12, and 9 of 10 with the final priors |
| one seed for all replicas, tried at the first miss: `rollback-order` | 268 replays, and it repeats | 169, and it does not |
| a network is kept unless 40% of it can go: `takeover-gap` | 143 replays, three batches | 43, one batch, one switch more |
| one ordering more after a failed batch, with the rest: exact of 200 at a rate of 50% | 192 | 195 |

## What failed, and wrong guesses

- **The new ending alone made Kestrel's ten no faster.** Against `7fcf29cb`, in turns on fresh traces, the slowest took 72, 49 and 44 s, against 45, 44 and 47. Replays fell by a fifth. We had blamed the remedies, and the fault lay before them: by going from six switches to four, the search turned a sure race into one of 75%.
- **A seed that cures a bug can make needless inputs look needed,** since under one seed each cut has a luck of its own. `rollback-order` kept one or two. Each input is now also left out four times under fresh seeds.
- **Dropping the seeds at the first miss,** so that all cuts have one rate, was exact but had no result after 215 replays. It was not kept.
- **Promoting any trace that did better** gave results with eight needless inputs, since the halving had run out of replays. Only short traces are promoted now.
- **Letting the smallest trace be a law to itself** explained its misses away, and 30 hits in a row of a better trace then proved nothing.
- **Counting a changed trace's first hit as a sign of a cure** made bugs that had never missed look unreliable.
- **Halving at a trickle** took 40 s for 60 replays. It now runs eight at once, and stops after a dozen unless a cure is likely.
- **Several remedies in one trace** were not tried. On `half-handshake`, half of them missed at once, and would have spoilt their group.
- **Different candidates on one start** were not built. The misses that could share a start already run side by side, so the wait would grow, for a fifth of the CPU at most.

## The figures

All are of `74366ef4`. The timed runs had a machine of 32 cores to themselves.

### Kestrel at full size

`bench.main` on 28 workers, with one fresh trace of each bug (seeds 31101 and up), in turns. **There were nine traces:** `rollback-order`, which is often the slowest, had not been recorded in time. A run was stopped at 75 s. `241c8ca` was not run.

| | `2683dbf` | Now |
|---|---|---|
| Slowest wait | 67, over 75, 73 s | 42, **over 75**, 32 s |
| Median wait | 35, 33, 30 s | 24, 20, 20 s |
| Exact | 26 of 27 | 26 of 27, of which one repeats |
| Orderings in all results | 11, 6, 8 | 7, 6, 7 |
| Worker-seconds | 1,621, 1,509, 1,362 | 763, 618, 573 |
| Replays | 1,148, 1,186, 964 | 623, 518, 423 |
| CPU seconds of the whole machine | 1,849, 1,821, 1,620 | 1,304, **2,227**, 961 |

**Both aims are missed:** 20 s, and 27% of the worker-seconds, which are at 44%. Replays have also become cheaper since `2683dbf`, so not all of the gain is the search's.

**The second run is not explained.** `takeover-gap` began a batch at 48 s, and no replay of it ended after 52 s. In all three runs, the machine used about as much more CPU than the workers were charged as they had stood idle. So something spun, or replays hung and were not counted, and the worker-seconds may be too low. Four more jobs of that bug on a smaller farm showed neither.

### Each remaining second

This is the third run. The roofline for one search is 13 s. Its 573 worker-seconds take 28 workers 20 s, so the first 22 s are bound by throughput.

| Worker-seconds | Now | Least | What was tried |
|---|---|---|---|
| batches | 133 | 45, if a sleeping replay left its core to another | nothing. One machine does that, and a farm does not |
| the 8 other hits and 2 near misses of each result | about 80 | the same, by the rule of 13 hits | nothing |
| guesses, cuts, forms and remedies | about 250, in 290 replays | about 110: 3 guesses, 2 replays for each input and 3 forms | all of the above. `lost-update` takes 26 replays in all, against 24 |
| surveys, loading, audits, and stopped replays | 108 | about 20 | nothing here |

| Seconds of the slowest job | What happens |
|---|---|
| 0 to 2.3 | upload and survey |
| to 8.9 | the guesses and the cuts, on three workers |
| to 26.7 | orderings and the rate, on three workers until the other jobs end. Alone on 12 slots, a whole search of this bug took 11 to 19 s |
| to 30.5 | the batch |
| to 31.9 | the result is assembled and audited |

The ending is bounded by budgets of replays, and not by a number of turns. On 15 slots, the model's bug of 75% takes twice as long as a sure one.

### Fuzzed failures

`bench.found`, seeds 31101 and up, each search on 2 cores for 150 s. That is a fifteenth of the CPU time that the aim of 98% allows. The collection was stopped after 110 s, which favours early failures.

| | Failures | Certified | With a dozen events at most | Of those: audited | Good | Good with no repeat |
|---|---|---|---|---|---|---|
| Kestrel | 30 | 28 | 28 | 27 | 27 | 27 |
| Heron | 30 | 30 | 28 | 25 | 23 | 22 |

**The aim is missed.** One search of Kestrel ran out of time, and one left no record before the benchmark's own time ended, as did four audits of small results. Two of Heron's results still had 300 and 1,036 events.
One came back 14 times in 20. **One, of seed 31141, also failed on the correct build,** and was not looked into.

### The models

`bench.searching.random_bugs --seed 31001 --runs 400`:

| | `7fcf29cb` | Now |
|---|---|---|
| A needless input that is called needed | 7 | 1 |
| A needless input at all | 8 | **12** |
| Lacks an input | 2 | 0 |
| Did not end in 3,000 replays; no result though one could be had | 3; 10 | 0; 2 |
| Of 126 dependable bugs: the result repeats; is called random | 18; 9 | 5; 2 |
| Back in under 90%, though it can repeat | 47 | 43 |
| Replays: mean; most | 182; over 3,000 | 131; 592 |

`bench.searching.model --seed 2000 --runs 40` gives the median wait, the mean replays and the good results. The earlier figures are from [the last design](rounds-and-a-bounded-ending.md#the-model), on the same seeds.

| The bug | Before | Now |
|---|---|---|
| sure | 20 s, 94, 40 | 20 s, 96, 40 |
| 75% | 54 s, 271, 39 | 42 s, 220, **38** |
| 75%, with a cure | 60 s, 319, 39, of which 7 repeat | 44 s, 243, **38**, of which 1 repeats |
| dear, sure | 252 s, 101, 40 | 254 s, 105, 40 |
| dear, 75% | 354 s, 160, 40 | 316 s, 132, **39** |

With the guesses off (`bench.minimizing.hard`, 32 fresh seeds), the median and the worst wait were 48 and 79 s for four inputs far apart, 73 and **126** s at a rate of 70%, and 74 and **123** s on all switches only. All 96 were exact. The other cases did not run, nor did a real controller.

**Planning is no cheaper:** 14 to 18 ms for a replay in those cases, and 8 ms against 4 for a short unreliable trace. Remembering a trace's pace and a route's way round paid for only a part of the explanations.

## A further try at results that repeat

One of the two seeds of `test_a_result_does_not_repeat_if_two_slight_cures_would_make_it_dependable` now gets its cures. In the other, a form that hits 64% of the time hit in 15 of 16 replays, so the search had little reason to look for one.
Seeking a cure from a chance of 15% on, and not 35%, was tried on the 41 dependable bugs among those two seeds and seeds 89300 to 89399. Three results repeated either way. Those called random fell from 2 to 0, and the replays rose from 92 to 105. It was not kept, since it does not fix the repeats.
