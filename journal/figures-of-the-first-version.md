# The figures of the first version

Every run behind the figures of version 0.1 (commit 4488833), with its commit. Replay, the search, the fuzzer and storage have been
redesigned since. [docs/performance.md](../docs/performance.md) has the current figures.

Forty failing traces arrive at once, each of 400 switches, three replicas and some 165,000 events. On 600
one-core workers, **the slowest had its certified result after 57 to 80 s**. The aim was 5 minutes.

| | Aim | Measured | |
|---|---|---|---|
| [40 traces on 600 workers](#forty-traces): the slowest | 5 minutes, 40 of 40 | 59, 80 and 57 s; 120 of 120 exact | met |
| The same, losing a store, a coordinator and 60 workers | at most 60 s more | 26 and 10 s more | met |
| [8 traces on one 32-core machine](#one-machine) | 5 minutes | 63 to 68 s; 0.74 and 0.79 of the baseline's wait, 0.80 and 0.79 of its core-seconds | met |
| [The same work for each worker](#more-workers), on 25, 100 and 600 | at most 25% longer | 102 and 105 s; 99 and 104 s; 106 s | met |
| [A rare bug behind 1,000 duplicates](#a-flood) | twice its idle wait | 1.0 and 1.1 times | met |
| The same, if it looks like them | 15 minutes | 56 and 72 s | met for planted bugs |
| [Workers' time outside replays](#time-outside-replays), while tasks wait | 5% | 2.3 to 2.8%; **6.6%** with 240 traces on 600 | missed there |
| [1,000 stand-in workers](#coordinators) | 2,000 attempts a second, at 70% of a core | three coordinators: 1,912 to 1,970 at **75 to 81%**; five: 2,207 to 2,218 at 56 to 69% | **missed** with three, met with five |
| [A night of 500 campaigns](#a-night) | every bug certified; flat memory | 8 of the 8 bugs found; flat | met, on 16 switches |

## What these figures depend on

**The search's guesses.** It first tries the inputs that are recent, or that touched what the violation names. For
these bugs that works: in the three main runs, no replay that ran to its end kept more than 119 of some 2,300
inputs. The guesses know nothing of the sample controller, but were written with its bugs in view. Without them a search
took [three to six times as long](searching-with-a-noisy-test.md) on one machine. That was not measured on 600.

**Planted races.** They come back nearly always. Failures that the fuzzer finds by itself often rest on luck,
and cost several times as much, if they can be certified at all: see [the night](#a-night).

**The controller.** Most of the wait is its start-up, its timers and its `grace`. One that takes 20 s to start will
take ten times 20 s longer.

**The machines.** Each node had a VM of its own: five stores of 4 cores, three coordinators of 2, and workers of 1, with
4 GiB to a core, 2 ms apart and without TLS. Their traffic went through tunnels that use the VMs' own cores, and their
processors differ in speed by up to a factor of two. All runs on them are of commit `c2e2854` unless they say
otherwise, and every one of those is reported here. [One later change](wide-rounds.md#options) adds five replays to some short searches.
Later still, replay, the planning of searches, grouping and the stores' start were all changed; those were measured [on one machine](#one-machine) only.

## Forty traces

<!-- not run: it needs a farm of 600 workers, at WINNOW_URL -->
```sh
python -m bench.main --traces 40 --seed 7100 --campaigns 600 --ingest 2 --json run.json
python -m bench.waits run.json --plot waits.png
python -m bench.finishing "a label=run.json" --plot finishing.png
```

The mix is uneven: each of the ten bugs once, and one of them 8 to 14 times. The clock starts before the submission,
when every worker is busy with a campaign, and 2 GB of other traces arrive each minute. No job uses another's result.
A result is *exact* if its certificate verifies and its inputs are the planted cause and nothing else.

| Seed | | Exact | Median | Slowest | Core-seconds: held; CPU in replays |
|---|---|---|---|---|---|
| 7100 | | 40 of 40 | 36 s | 59 s | 14,774; 7,420 |
| 7200 | | 40 of 40 | 30 s | 80 s | 14,982; 8,767 |
| 7300 | | 40 of 40 | 30 s | 57 s | 15,434; 8,091 |
| 7100 | with losses | 40 of 40 | 48 s | 84 s | 17,089; 8,094 |
| 7300 | with losses | 40 of 40 | 42 s | 68 s | 15,360; 7,527 |

For the losses, the store that led the ledger, a coordinator and 60 workers were frozen 15 s after the submission,
and stayed so. Their connections stayed open, so only silence told of it. One in a hundred of the other
traces then waited 27 s for its acknowledgement.

![When each job had its result, in every run](../docs/images/finishing.png)

### Where the wait goes

![Each job's wait by its parts, and every task of the slowest job](../docs/images/waits.png)

This is the worst of the three runs. Its slowest job needed 13 tasks one after another:

| Waiting for the violation, and then for `grace` | Start-up | Inputs | Queues and the ledger | Survey, assembly | Tear-down, logs | Fetching, loading | Misses' endings |
|---|---|---|---|---|---|---|---|
| 38 s | 19 s | 10 s | 6 s | 2 s | 1.5 s | 1.4 s | 1 s |

So the wait is rounds, and a round is mostly the controller's. [The journal](following-the-bottleneck.md)
tells what was cut on the way here, and what was tried and left.

## One machine

`python -m bench.main --traces 8 --workers 24 --seed 8400 --corpus DIR`, on 32 cores with nothing else to do. The tree of that time and
[the baseline](baseline.md), `241c8ca`, ran alternately, on the same traces. All 48 results were exact.

| | `241c8ca` | After the work on speed | Ratio of the medians |
|---|---|---|---|
| Slowest | 99, 88, 91 s | 67, 68, 63 s | 0.74 |
| Median | 68, 57, 65 s | 52, 59, 46 s | 0.79, within the noise |
| Core-seconds held by workers | 2,016, 1,731, 1,824 | 1,470, 1,458, 1,366 | 0.80 |
| CPU of the whole machine | 1,823, 1,541, 1,626 s | 1,280, 1,359, 1,220 s | 0.79 |

The same again at `ec20b19`, with `--seed 8500`. All 48 were certified, and one result of each build kept an extra input.

| | `241c8ca` | `ec20b19` | Ratio of the medians |
|---|---|---|---|
| Slowest | 83, 92, 82 s | 68, 63, 65 s | 0.79 |
| Median | 64, 72, 47 s | 54, 48, 46 s | 0.75, within the noise |
| Core-seconds held by workers | 1,756, 1,951, 1,658 | 1,446, 1,343, 1,394 | 0.79 |
| CPU of the whole machine | 1,738, 2,008, 1,597 s | 1,586, 1,408, 1,453 s | 0.84 |

[Replay](gated-replay.md) and minimization were measured again too. A whole trace that was
confined to one core then came back in only 77 to 90% of replays. [That is mended](long-turns.md#the-figures): 162 of 162 on fresh seeds.
Two of replay's aims are still missed with 32 replays on 32 cores: its own CPU is **73 to 93 µs** an event against 80, and 1% of the inputs take
**4.8 to 5.9%** of a full replay's time against 5.

## More workers

`bench.main --traces 10 --seed 6000 --copies C`, with as many campaigns as workers, and ingest in proportion. The ten
recordings are of ten bugs, and each copy has bytes of its own. Unlike those above, they had been used in tuning.

| Workers | Traces | Exact | Median | Slowest | Core-seconds held, for each trace |
|---|---|---|---|---|---|
| 25 | 10 | 10; 9 | 75; 77 s | 102; 105 s | 201; 205 |
| 100 | 40 | 39; 38 | 70; 73 s | 99; 104 s | 194; 204 |
| 600 | 240 | 235 | 74 s | 106 s | 200 |

All were certified. The nine that were not exact are of the bug that is flaky by design: the cause failed its one batch, and
the result has one harmless input more. On 600 workers, 40 jobs found no room at first, and were [probed](../docs/farm-design.md#a-flood-of-duplicates).

An earlier build did worse on 100 workers, with 13 of its 40 traces of the flaky bug (`--seed 7000`, `5b1d30f`): 172 s, and
five needless inputs in that result. [It can still happen](wide-rounds.md#the-flaky-bug-is-the-tail).

## Time outside replays

`bench.main` prints it, from the coordinators' `winnow_worker_seconds_total`. It counts fetching, loading, saving, surveys,
assemblies and the gaps between tasks, while any task wants a worker.

| | Of all the workers' time | Leaving campaigns out |
|---|---|---|
| 10 traces on 25 workers, and 40 on 100 | 2.3 to 2.6% | 2.7 to 3.1% |
| 40 traces on 600 | 2.5 to 2.8% | 4.5 to 4.9% |
| 240 traces on 600 | **6.6%** | **8.1%** |
| 40 traces on 600, with losses | 7.2 and 7.5% | 15% |

With 240 traces, half of it was the gap between tasks, 0.15 s on average, in which a worker waits for its coordinator
and for a write to the ledger. Unpacking parts of a trace, 0.05 to 0.25 s after a change of job, counts as replay.

The gap grew from 37 ms to over 300 while the stores were busy with traces and logs (`bench.gaps run.json`). On one machine it stays
short: 10 traces on 5 workers lose 2.0%. A worker that changes job now loads the trace during that write, which is worth
[about half a point](gaps-between-tasks.md) in simulation. **That was not measured on 600, and would not reach 5% there.**

## A flood

`python -m bench.flood --seed 9000`: 1,000 duplicates of one bug, made from 20 recordings. Four rare bugs arrive late in the flood, or after it.
Every one was exact, as were 40 duplicates drawn at random. One run on each farm; that of 100 workers was at `9ee5744`.

| The rare bug | 600 workers: idle | flooded | 100 workers: idle | flooded |
|---|---|---|---|---|
| breaks another invariant | 22; 28 s | 22; 31 s | 19; 26 s | 23; 32 s |
| breaks the same one, and looks the same | 30; 24 s | 72; 56 s | 30; 22 s | 204; 237 s |

The second row rests on [probes](../docs/farm-design.md#a-flood-of-duplicates), which work when duplicates have the same cause as a known result.
Duplicates that the fuzzer finds often have not: a planted cause explained 2 of 19, and 11 more were put back for ending like it. The rest, about a third of such a flood,
still wait ahead of a rare bug that came later. That wait was not measured ([the journal](floods.md#that-test-is-too-kind)).

## A night

`python -m bench.night --events 80000 --seed 30000 --limit-s 630`, once, on 600 workers. **It is a short night on a small network**:
`fat-tree:16`, where the fuzzer finds most of the bugs within minutes. Each campaign has one bug on, which the farm is not told.
All 500 had ended after 549 s, with 363 findings. At 633 s, 286 of those were certified, 26 could not be, and 51 were still
being searched, and were cancelled. In a replay of each bug's smallest result, the controller's own notes name that bug.

| Bug | Campaigns | Found | Certified | Not certified | First found | First certified | Inputs: least, median, most | Groups |
|---|---|---|---|---|---|---|---|---|
| `half-handshake` | 170 | 155 | 122 | 21 | 7 s | 22 s | 3, 4, 302 | 63 |
| `lost-update` | 100 | 69 | 31 | 5 | 6 s | 42 s | 3, 5, 25 | 25 |
| `tenth-move` | 70 | 70 | 69 | 0 | 9 s | 51 s | 10, 14, 18 | 2 |
| `assumed-master` | 40 | 38 | 38 | 0 | 5 s | 23 s | 3, 3, 5 | 3 |
| `takeover-gap` | 30 | 6 | 5 | 0 | 133 s | 165 s | 2, 3, 4 | 5 |
| `rollback-order` | 30 | 10 | 9 | 0 | 215 s | 355 s | 3, 3, 5 | 7 |
| `stuck-handover` | 15 | 10 | 10 | 0 | 7 s | 38 s | 2, 4, 7 | 4 |
| `damping-expiry` | 10 | 5 | 2 | 0 | 77 s | 118 s | 5, 5, 7 | 1 |
| `stale-retirement`, `leaked-grant` | 35 | 0 | | | | | | |

For every bug that was found, the smallest result has as few inputs as its planted cause. A certified finding took 88 s in the median.
But **the eight bugs fell into 110 groups** (none of them mixed), which is no short list: results of a race that was won by luck keep all kinds of
other inputs. Such variants have since been filed together. This night was not run again; on 29 fresh results of seven bugs, 28 groups became 14, and none mixed two
([the journal](variants.md)).

The coordinators held 637, 405 and 441 MiB, and none gained more than 1 MiB. They had served the flood just before, so the night shows
only that it stayed under that peak. With stand-ins, a fresh one [held 252 MiB](what-an-attempt-costs.md) through 1,550 jobs.

## Coordinators

`python -m bench.farm.scale --seconds 40`, on a quiet machine of 32 cores: 1,000 workers whose replays only take time,
about 215 active jobs of 2,000 inputs, 5,000 queued, and 50 readers. The first four rows are one run each, at `c2f204e`.

| | Attempts a second | Each coordinator | Its memory |
|---|---|---|---|
| before this work (`c1e91fb`) | 1,160 | 59 to 68% of a core | 950 MiB, rising |
| 2,222 on offer | 1,879 | 75 to 83% | 305 MiB |
| 3,333 on offer (`--replay-s 0.3`) | 2,315 | 88 to 93% | 290 MiB |
| five coordinators, 2,222 on offer | 1,979 | 68 to 71% | 242 MiB |
| `b79f217`, alternately with the next row | 1,930; 1,890; 1,915 | 72 to 83% | 293 MiB |
| now (`9273a26`), 2,222 on offer | 1,945; 1,912; 1,970 | 75 to 81% | 302 MiB |
| now, 2,500 on offer (`--replay-s 0.4 --seconds 30`) | 2,081; 2,128 | 78 to 82% | 293 MiB |
| now, four coordinators, 2,381 on offer (`--coordinators 4 --replay-s 0.42 --seconds 30`) | 2,149; 2,179; 2,201 | 62 to 76% | 266 MiB |
| now, five coordinators, the same | 2,218; 2,213; 2,207 | 56 to 69% | 238 MiB |
| `b79f217`, five coordinators, alternately with that | 2,145; 2,176; 2,140 | 56 to 74% | 253 MiB |

So the aim takes five coordinators. With three, which is what a farm has unless told otherwise, an attempt costs 1.2 ms, where the aim allows 1.05. Planning is about 40% of it, and a second try at it gained nothing beyond the noise ([the journal](what-an-attempt-costs.md)).
With real replays, 600 workers made about 125 attempts a second.

## The farm on one machine

All nodes were on one machine, with one disk. The replays are stand-ins that only take time.
"Quiet" is an 8-core VM with nothing else on it; "busy" is a 32-core machine that other
work held at a load of 25 to 100.

| `python -m bench.` | What | Quiet | Busy |
|---|---|---|---|
| `farm.fairness` | 40 jobs on 64 workers, replays of 0.5 to 15 s: part of an equal share, in any 2 minutes | 92 to 107% | 90 to 108% |
| | campaigns' part of the workers | 10.1% | 10.4% |
| | a new group's first replay, behind 1,000 look-alikes; worst of 10 | 0.6 s | 2.4 s |
| `farm.recovery` | a third of the workers frozen: until their jobs start other replays | 6.1 s | 6.2 s |
| | a coordinator and a store killed, or frozen: until every job has resumed | 13.0, 13.6 s | 13.5, 16.3 s |
| | the same, for a job with 4,700 recorded attempts | 13.7 s | 15.0 s |
| `farm.ingest` | 2 GB a minute: acknowledgement at the 99th percentile | 0.31 s (for 100 s) | 1.75 s (for 180 s) |
| | 6 GB a minute offered, 5.6 to 5.8 reached | 1.21 s (for 35 s) | 4.8 and 5.5 s (for 60 s) |
| | a coordinator's peak memory meanwhile | 327 MiB | 567 MiB |
| `farm.scale` | 1,000 workers, 5,800 jobs of 2,000 inputs: attempts a second, of 2,222 on offer | 1,912 to 1,970 | 930 |
| | each of three coordinators: part of a core; memory | 75 to 81%; 302 MiB | 55 to 75%; 260 MiB |
| | status for 50 readers meanwhile, at the 99th percentile | 0.5 s | 4.6 s |
| | with `--replay-s 0.4`: attempts a second, of 2,500; part of a core | 2,081 and 2,128; 78 to 82% | |
| `farm.delays` | from submission to the first replay, less the trace's load: median | 0.28 s | 0.46 s |
| | between two replays of one job on a worker | 16 ms | 115 ms |

The quiet machine's disk was too small for the whole of either ingest run. A later run of 6 GB a minute for 60 s, on the
busy one, was worse: 4.7 GB a minute, and 17.9 s at the 99th percentile. All five stores write to one disk there;
[Performance](../docs/performance.md) has the burst on five. One trace of 250 MiB took 8.5 s to
save, and 900 MiB of a coordinator's memory. For `farm.scale` and `farm.delays`, the quiet machine had 32 cores and
the busy one a load of 90 (and, for `farm.scale`, 1,200 jobs). [The journal](what-an-attempt-costs.md) says where an attempt's time goes.

`python -m bench.main --traces 8 --workers 16` is the main benchmark; without `--workers` it uses the farm
at `WINNOW_URL`. `python -m bench.farm.simulate` runs coordinators and workers through seeded crash schedules.
`python -m bench.flood` times a rare bug behind 1,000 duplicates ([the journal](floods.md)), and
`python -m bench.night` runs 500 campaigns and minimizes what they find. Both find their farm as `bench.main` does.

## The testbed

`python -m bench.recording`: the sample controller fuzzed for 200,000 events on `fat-tree:400`.

| | Ten idle 8-core VMs, a seed each | Three seeds on 32 cores at a load of 40 |
|---|---|---|
| Winnow's own CPU, an event | 32 µs in the median; 27 to 45 | 56 to 72 µs |
| Its memory | 61 MB at most | 57 MB |
| Added to the controller's start-up, at most | 0.48 s in the median; 0.40 to 0.66 | 0.9 to 1.1 s |
| The trace | 2.8 to 3.0 MB | 2.8 to 3.1 MB |
| Opening it | 0.12 to 0.20 s | 0.28 to 0.48 s |

The start-up figure is a bound: all of Winnow's CPU until the first input, as if none of it overlapped
with the controller's, and the wait to be sure of quiet. On the loaded machine it included compiling
Winnow's modules, which `make install` now does.

## Beside STS

**This is different work**, and no race: other controllers, other bugs, a sequential search, and machines of 2014. The rows are
from Scott et al., SIGCOMM 2014.

| | Switches | Inputs | Left | Time |
|---|---|---|---|---|
| STS, four of its 17 cases | at most 20 | 102 | 2 | 249 s |
| | | 150 | 18 | 4,991 s |
| | | 117 | 13 | 27,931 s |
| | | 1,596 | 2 | 36,968 s |
| Winnow, each of 40 at once | 400 | 2,019 to 2,832 | 2 to 10 | at most 80 s, and about 375 core-seconds on average |

STS's bugs were mostly real ones, and these are planted. For real controllers, see the [case studies](../docs/case-studies/README.md).

