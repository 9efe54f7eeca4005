# Where the time goes, with overlapped bursts and several processes to a coordinator

## The question

[The first table](where-the-time-goes.md) blamed long replays in a row, fixed costs, and one coordinator's process for each client. Since then a search [overlaps bursts](overlapping-bursts.md), guesses by a backward slice, and [uploads are spread](uploads-that-keep-up.md).
Those were measured on one machine, or with stand-in workers. Do they hold on 600 real ones, and what is the bottleneck now? And does [a night that is one job](a-night-belongs-to-the-farm.md) outlive the loss of a zone?

## The answer

**The slowest job took 134 s where no guess helps, and 63 s where guesses do. The target of 35 s is missed.**

| Mix | Commit | Limit | Half | 90% | Last | Worker-seconds | Uploads: typical, 99% | Exact; same bug by other inputs; extra inputs |
|---|---|---|---|---|---|---|---|---|
| Blind | `dc5f8e4b` | 35 s | 43 s | 154 s | 196 s | 45,107 | 31, 77 s | 31; 6; 3 |
| Blind | `42aad99c` | 24 s | 35 s | 87 s | **134 s** | 27,786 | 0.55, **1.7 s** | 32; 6; **2** |
| Guessable, twice | `dc5f8e4b` | 6 s | 31, 29 s | 61, 52 s | 99, 100 s | 13,666; 12,157 | 8, 11 s; 45, 50 s | 28; 12; 0 and 30; 10; 0 |
| Guessable | `42aad99c` | 6 s | 22 s | 38 s | **63 s** | 8,888 | 0.31, 1.0 s | 30; 10; 0 |

The commands, traces and checks of results are those of the first table. Read the gains with these in mind:

- Each new row is one run, on other virtual machines than the old rows, and not in turns with them. All changes were measured together.
- **The coordinators' machines had 8 cores, where they had 3,** since each coordinator now has further processes. They computed on 2.2 cores each, against 1.2.
- The traces are no longer new: the first table's slowest jobs prompted one rule of the search, that a long fault keeps its time.
- The loss of a zone during the main job was not measured again.

## The table, for the blind mix

**The time, beside the limit**

|  | Seconds |
| --- | --- |
| Send 102 MB at the best rate seen on any link | 0.6 |
| Read a trace, as the quickest tenth did | 1.5 |
| Two rounds of the slowest result's quickest hit: to find it, and to certify it | 3.9 |
| Write the result, as the quickest tenth did | 0.4 |
| **The limit, if the first guess is right** | **6.5** |
| Find 3 of 2168 inputs with no guess, by 42 replays at a time, each of 1.6 s and 9 ms an input | 17.6 |
| **The limit, where no guess helps** | **24.0** |
| The 27,786 worker-seconds that were spent, spread over 600 workers | 46.3 |
| **It took** | **133.8**, 6 times the limit |

**Phases, in seconds since the submission**

|  | Half | 90% | Last | Tail |
| --- | --- | --- | --- | --- |
| The upload is acknowledged | 2.3 | 3.0 | 3.1 | 0.2 |
| A coordinator has the job | 2.4 | 3.2 | 3.3 | 0.1 |
| A worker has read the trace | 4.9 | 5.9 | 6.8 | 0.9 |
| The first replay starts | 6.9 | 8.9 | 10.5 | 1.6 |
| The first hit | 10.8 | 31.0 | 35.1 | 4.1 |
| A hit with 100 inputs or fewer | 10.8 | 53.2 | 74.3 | 21.1 |
| A hit with as few inputs as the result | 12.2 | 62.8 | 83.3 | 20.5 |
| The job has ended | 34.1 | 87.0 | 133.2 | 46.3 |
| **The client has seen it certified** | 34.9 | 87.1 | 133.8 | 46.7 |
| The same, for the 24 with causes far apart | 68.2 | 91.7 | 133.8 | 42.2 |
| The same, for the 16 others | 28.2 | 40.6 | 46.7 | 6.1 |
| A workers' machine has made its last replay (75 did) | 85.0 | 128.7 | 131.3 | 2.6 |

**Single requests, in seconds**

|  | Count | Typical | 99% | Worst |
| --- | --- | --- | --- | --- |
| A client's list of bugs | 583 | 0.11 | 0.35 | 0.56 |
| A client's list of jobs | 610 | 0.09 | 0.29 | 0.42 |
| A client's status | 4903 | 0.08 | 0.28 | 0.62 |
| A client's upload | 1724 | 0.55 | 1.68 | 2.59 |
| A replay of over 100 inputs | 1172 | 11.12 | 28.83 | 38.82 |
| A replay of up to 100 inputs | 4784 | 1.29 | 7.33 | 45.69 |
| What the farm adds to a replay, in all | 5956 | 0.25 | 1.81 | 3.49 |
| What the farm adds: `fetch` | 1187 | 0.01 | 0.78 | 1.15 |
| What the farm adds: `load` | 5956 | 0.00 | 0.56 | 1.94 |
| What the farm adds: `permit` | 5956 | 0.00 | 0.38 | 3.92 |
| What the farm adds: `save` | 1514 | 0.09 | 0.73 | 0.92 |

4.4 GB of other traces fell due meanwhile. 0 requests failed.

**The machines' cores in the 87 s until 90% had ended**

|  | Machines | Computing | Sending | On disk | Stolen | Waiting | Kernel's part of computing | Busiest machine | Disk busy | MB/s sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| client, 8 cores | 1 | 6% | 2% | 0% | 4% | 88% | 34% | 12% | 0% | 34.2 |
| coordinator, 8 cores | 3 | 28% | 5% | 0% | 24% | 43% | 26% | 78% | 4% | 34.8 |
| store, 4 cores | 6 | 23% | 8% | 1% | 17% | 51% | 51% | 67% | 10% | 7.2 |
| worker, 8 cores | 75 | 79% | 4% | 0% | 9% | 8% | 32% | 96% | 3% | 0.4 |

**The farm's own processes meanwhile, as shares of one core**

| On | Program | Count | Median | Busiest | Most seconds over 85% |
| --- | --- | --- | --- | --- | --- |
| coordinator | `winnow coordinator` | 6 | 27% | 50% | 1 |
| coordinator | `winnow.farm.coordinator` | 12 | 39% | 78% | 35 |
| store | `nats-server` | 6 | 12% | 15% | 0 |
| store | `winnow store` | 6 | 23% | 62% | 1 |
| store | `winnow.farm.storage.blobs` | 6 | 37% | 54% | 1 |
| worker | `winnow.farm.worker.each_core` | 75 | 20% | 30% | 0 |

**The workers meanwhile**

|  | Seconds | Went to |
| --- | --- | --- |
| All, by the coordinators' metrics | 53,067 | replay 47%; fuzz 45%; idle, waiting 5%; load 1%; save 1% |
| In these jobs | 27,359 | inputs 45%; start-up 22%; stopped 13%; queue, ledger 6%; grace (hit) 5%; fetch, load 4%; tear-down, log 2%; ending (miss) 1%; survey, assembly 1% |

The replays that ended computed for 84% of their time, and waited for the controller's timers in the rest. Replays of over 100 inputs took 63% of these jobs' seconds.

**The median job, and the last ones**

|  | Wait | Inputs of its smallest hit (at second) | Tasks in a row: their seconds | Longest of them | Replays (inconclusive) | Workers held | Machines' slowness | Takeovers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| half-handshake 7105 | 35 | 7 (9), 5 (14), 3 (17) | 18: queue, ledger 13; start-up 12; survey, assembly 3; tear-down, log 2 | 2 | 106 (0) | 5 | 1.03 | 0 |
| crowded-bucket (far) 7127 | 89 | 1737 (30), 722 (37), 273 (42), 183 (42), 29 (47), 21 (49), 8 (50), 6 (54), 5 (56) | 26: inputs 35; start-up 26; queue, ledger 11; grace (hit) 9 | 24 | 376 (0) | 19 | 1.20 | 0 |
| crowded-bucket (far) 7115 | 92 | 1651 (25), 770 (36), 567 (41), 86 (44), 34 (48), 16 (49), 11 (52), 7 (55), 5 (57), 4 (58) | 20: inputs 42; start-up 17; queue, ledger 14; grace (hit) 11 | 16 | 289 (0) | 11 | 0.90 | 0 |
| crowded-bucket (far) 7109 | 112 | 2532 (35), 1582 (60), 218 (71), 35 (74), 7 (77), 5 (82), 4 (83) | 22: inputs 55; start-up 23; queue, ledger 19; grace (hit) 5 | 29 | 339 (0) | 22 | 1.92 | 0 |
| crowded-bucket (far) 7139 | 134 | 1910 (25), 1259 (36), 112 (38), 67 (40), 34 (40), 21 (41), 9 (43), 6 (48), 5 (49) | 53: start-up 47; inputs 39; queue, ledger 18; grace (hit) 17 | 15 | 566 (0) | 14 | 1.25 | 0 |

### Why the last ones were last

| Reason | Blind | Guessable |
|---|---|---|
| More work | **Yes.** The last had five inputs at 49 s, and then spent 85 s on short replays, of which 53 came in a row in all. Three of the last four spent 30 s or more after their smallest hit, and the fourth 29 | **Yes.** The last two are Heron's timer bug, with single replays of 26 and 33 s |
| A slower machine | In part: the last two had 1.25 and 1.92 | No: 0.9 to 1.1 |
| Waiting for others | 11 to 19 s between tasks | 6 to 7 s |
| A fault | No takeover | No takeover |

## What stands in the way

1. **The ending.** The median job has a hit of its result's size at 12 s, and ends at 34 s. Its 18 tasks in a row spend 12 s on starts, and 13 s between tasks. The machines are not short: 45% of the workers were fuzzing.
2. **A start of 400 switches** is now 40% of the guessable mix's seconds, and 22% of the blind one's.
3. **The first replay** starts after 5 to 7 s, where the aim is 2. About 2.5 s of that is reading the trace.
4. **A blind search's first hit** takes 25 to 35 s, and still keeps most of the trace.

## A night that loses a zone

`winnow night targets/kestrel/buggy.toml -t fat-tree:400 --hours 0.1`, once, on an empty farm. About 170 s in, a zone was destroyed: two stores, two coordinators and 200 workers.

| | Aim | At `984b4db8`, with no loss | Now |
|---|---|---|---|
| The command ends | at 360 s | 690 s | **432 s**, with the verdict "failed" |
| Runs; on the 400 switches that were asked for | half of the time | about 7,400; 717 | 7,616; 3,410. The share of the time was not read |
| Failing traces that the farm lacked at the verdict | none | 635 | **19** |
| Entries for Kestrel's ten bugs | 12 | 17 | **25**, not labelled |
| Failures with no result | under 5% | | **24%**: 1,146 of 4,716 |

The old night had known bugs of another project to replay, and this one had none. So it does not show fuzzing beside those replays.
The 19 traces had been announced and not saved. They were probably on destroyed machines, which was not checked. The verdict names them. The night's results were not audited.
