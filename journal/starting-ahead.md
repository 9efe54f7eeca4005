# Starting controllers ahead

**The problem.** Late in a search a replay has a few inputs, and much of its time goes to starting the controller. A slot could start the next one while the last replay waits for its verdict.
That had been set aside on a guess: that nearly every candidate has a topology of its own, which a controller reads as it starts. **The guess was wrong.** The design lost for other reasons.

## How much there is to gain

`python -m bench.found.start_up out/found/new/*.entries.jsonl.gz` reads the logs of real searches. The first two rows are of 139 of [these](rounds-of-a-search.md#290-failures-that-the-fuzzer-found),
with two replays to a core, and the others of [these](one-causal-graph.md#the-figures). A late replay has a dozen inputs at most. A topology is foreseen if a free slot's last replay had the same.

| | Late replays | Median seconds | Of those, start-up | CPU seconds | All replays: topology foreseen | Foreseen start-ups, as a part of a search's replay time |
|---|---|---|---|---|---|---|
| Kestrel, cut down from 400 switches | 7,656 | 2.4 | 1.06 | 0.8 | 69% | 26% |
| Kestrel, on all 400 | 122 | 3.5 | 2.14 | 1.6 | as above | as above |
| Kestrel, cut down from 16 | 4,031 | 2.8 | 0.79 | 0.8 | 76% | 23% |
| Heron, cut down | 2,766 | 3.3 | 0.96 | 1.1 | 69% | 18% |
| Osprey, cut down | 2,297 | 5.8 | 3.57 | 4.5 | 81% | 29% |
| Faucet, on all 6 | 343 | 23.0 | 16.3 | 15.0 | 95% | 64% |

The last column is the median over the searches. It is the most that could be gained, if a start-up cost no CPU. But it is mostly CPU. Given a result, the same command times a start-up alone, here on one core:

| | Start-up | Its CPU | The CPU of the whole replay |
|---|---|---|---|
| Kestrel, 8 switches | 0.65 s | 0.36 s | 0.60 s |
| Osprey, 7 switches | 2.8 s | 2.6 s | 4.7 s |
| Faucet, 6 switches | 7.7 s | 6.0 s | 19 s |

So where start-up is dear, it takes the core from the replay that is running. Where every core is busy it gains nothing, and each wrong topology costs more than half of a replay's CPU (a third for Faucet).

## The trial

`python -m bench.alternatives.starting_ahead RESULT`, under `taskset` on one core of a busy machine, as a farm's worker has one. Each row was run once.
A result's replay waits out the whole grace, so it is longer than a search's, and leaves more idle time to start in.

| Seconds for a replay, and hits that would count | Kestrel | Osprey |
|---|---|---|
| one at a time, as today | 3.06, 14 of 14 | 12.0, 6 of 6 |
| ahead, and always the right topology | 2.61, 14 of 14 | 9.7, **2 of 6** |
| ahead, and right 7 times in 10 | 2.88, 14 of 14 | 12.2, **4 of 6** |
| two whole replays at a time | 1.68, 14 of 14 | 7.9, **2 of 6** |

The others were inconclusive. At the rate at which topologies can be foreseen, Kestrel gains 6%, and Osprey loses a third of its replays. Faucet was not tried.
A controller that has idled for some seconds is also not the one that was recorded: its timers have run, and how far depends on the replay before it. **It is not built.**

## What is left

A light controller leaves its core idle for four fifths of a late replay, and a second replay uses that far better than a start-up does. `winnow minimize --jobs` allows this, and backs off when replays are starved.
A farm's worker takes one task at a time. It could take a second when the job's last replays used under a third of a core. That would add replays in a second, and would not shorten a round.

With cores to spare, starting ahead might still pay, most of all for Faucet. We did not measure that, nor why its start-up took twice as long in those searches as in our trial.
