# Where the time goes, at the release

## The question

Since [the last table](where-the-time-goes-with-fewer-turns.md), replays, the search on a wide farm, the blob servers and the order of a night's work have changed. Each was measured on one machine, where 40 searches queue for the cores and the stores share them.
Is the slowest of 40 searches now within 35 s and 8,000 worker-seconds on 600 real workers, with other traces in each run? What does the loss of a zone add? Do six coordinators hold 10 GB of uploads a minute? And does a short night that loses a zone leave a short list?

The scripts were first tried on three workers' machines, where `backup --reclaim` was also run on a farm that had done real work.
That trial also found that [the farm refused the failures of steered runs](bugs/the-farm-refused-steered-failures.md).

## The answer

**The slowest job took 53 to 68 s where no guess helps, and 59 s where guesses do. The target of 35 s is missed, and these runs show no gain over the last table's 51 to 56 s and 47 s.** The 8,000 worker-seconds are met only where guesses help. The loss of a zone added 7 s, where 15 are allowed. Uploads missed their second in every run.

| Mix, seed | Half | 90% | Last | Within 35 s | Worker-seconds | Uploads: typical, 99% | Exact; same bug by other inputs; extra inputs | Stolen: workers, coordinators |
|---|---|---|---|---|---|---|---|---|
| Blind, 61100 | 24 s | 44 s | **53 s** | 24 | **12,406** | 0.47, **2.0 s** | 33; 7; 0 | 6%, 19% |
| Blind, 61200 | 30 s | 51 s | **61 s** | 21 | **12,760** | 0.60, **1.7 s** | 31; 8; **1** | 7%, 30% |
| Blind, 61300 | 28 s | 47 s | **68 s** | 24 | **12,725** | 0.83, **2.1 s** | 30; 8; **2** | 5%, 21% |
| Guessable, 61100 | 20 s | 39 s | **59 s** | 34 | 6,670 | 0.37, **1.05 s** | 28; 11; **1** | 5%, 24% |
| The same, losing a zone after 5 s | 28 s | 41 s | **66 s** | 31 | 6,552 | 0.74, **3.3 s** | 29; 11; 0 | 5%, 18% |

Winnow was at `93ba5688`, with TLS, in three zones: 75 workers' machines of 8 cores, six stores of 4, and six coordinators on three machines of 8. The commands are in [the figures](../docs/performance.md#the-main-job). The traces were recorded on those machines, at `264c591b`. All 200 results were certified, verified and checked as before, and no request failed. Read the table with these in mind:

- **The hosts were busier than for the last table,** when 2% of the workers' CPU and 4% of the coordinators' was stolen. The old commit was not run on them, so neither a gain nor a loss is shown.
- Each blind run had 40 traces of its own, where the last table had one set. The blind bug is still the one that was tuned on.
- The five runs used one farm, in the order blind, guessable, blind, blind, zone. The results were checked after the last.
- The zone was cut off, and its programs were killed a second later. The slowest upload then took 24 s.
- Three of the four results with extra inputs are of `rollback-order`, with one, and the fourth of `takeover-gap`, with two.
- The stores used the machines' larger disks this time. The uploads of these runs were not fetched back.

## Why the last ones were last

1. **A blind search has its first hit sooner:** 90% of all jobs had one after 14 to 18 s, against 20. In the first run, stopped replays took 16% of the workers' seconds, against a quarter. But 90% had 100 inputs or fewer only after 31 to 34 s, as before.
2. **A bug that comes by chance has a long ending.** In three of the five runs the last job knew its inputs after 34 to 41 s, and took 25 to 27 s more, with 23 to 30 tasks in a row in all. That was so for one trace of `leaked-grant` twice, and for one blind trace.
3. **The waits between tasks grew** from 6 to 8 s of a slow job to 7 to 18 s. They were longest in the run in which most was stolen from the coordinators.
4. **The fixed costs did not fall.** The first replay starts after 5 to 7 s.

## 10 GB of uploads a minute

Four clients on one machine sent 3,890 full-size traces in 62 s, once. None failed, and a sample of 200 came back whole. **Half were acknowledged within 1.7 s, and 99% within 4.7 s, where the aim is 1.** The slowest took 6.5 s. So the rate is held, but not the second. That was at the very end, with 144 workers left, which were busy with replays.

## The nights

The nights that followed have an entry of their own. They showed three things of the farm:

- **The stores nearly ran out of room.** The five runs had left 5 GiB on four of them, so the 5,755 uploads were deleted during the first night.
- That night lost a zone after 168 s, and ended 3 s late. It lacked one failing trace, and its verdict said so.
- **Jobs of replays hardly ran while four nights' searches overfilled 144 workers.** At one look 206 were queued and 3 running, beside 113 searches. They ran once the searches were cancelled. By the code of `admission.py`, such a farm has room for 64 jobs, a night's searches are let in beyond that, and replays get only the room that is left. That was not confirmed by a test, and nothing was changed.

All of this took 314 core-hours.

## The first run of the blind mix

**The time, beside the limit**

|  | Seconds |
| --- | --- |
| Send 102 MB at the best rate seen on any link | 0.6 |
| Read a trace, as the quickest tenth did | 1.3 |
| Two rounds of the slowest result's quickest hit: to find it, and to certify it | 4.3 |
| Write the result, as the quickest tenth did | 0.4 |
| **The limit, if the first guess is right** | **6.5** |
| Find 3 of 2170 inputs with no guess, by 42 replays at a time, each of 1.3 s and 6 ms an input | 13.2 |
| **The limit, where no guess helps** | **19.7** |
| The 12,406 worker-seconds that were spent, spread over 600 workers | 20.7 |
| **It took** | **53.4**, 3 times the limit |

**Phases, in seconds since the submission**

|  | Half | 90% | Last | Tail |
| --- | --- | --- | --- | --- |
| The upload is acknowledged | 1.6 | 2.2 | 2.7 | 0.5 |
| A coordinator has the job | 1.8 | 2.3 | 2.8 | 0.5 |
| A worker has read the trace | 3.7 | 4.7 | 5.4 | 0.7 |
| The first replay starts | 5.4 | 6.2 | 6.5 | 0.3 |
| The first hit | 8.5 | 14.1 | 20.8 | 6.6 |
| A hit with 100 inputs or fewer | 8.5 | 31.4 | 34.2 | 2.8 |
| A hit with as few inputs as the result | 14.7 | 36.2 | 39.0 | 2.8 |
| The job has ended | 23.9 | 44.1 | 53.2 | 9.1 |
| **The client has seen it certified** | 24.2 | 44.3 | 53.4 | 9.0 |
| The same, for the 24 with causes far apart | 40.5 | 46.0 | 53.4 | 7.4 |
| The same, for the 16 others | 21.5 | 38.0 | 40.6 | 2.6 |
| A workers' machine has made its last replay (75 did) | 40.5 | 44.1 | 50.5 | 6.4 |

**Single requests, in seconds**

|  | Count | Typical | 99% | Worst |
| --- | --- | --- | --- | --- |
| A client's list of bugs | 242 | 0.07 | 0.22 | 0.35 |
| A client's list of jobs | 252 | 0.07 | 0.23 | 0.75 |
| A client's status | 1970 | 0.06 | 0.24 | 0.45 |
| A client's upload | 665 | 0.47 | 1.97 | 2.34 |
| A replay of over 100 inputs | 787 | 3.81 | 13.25 | 18.68 |
| A replay of up to 100 inputs | 3308 | 1.18 | 5.09 | 13.01 |
| What the farm adds to a replay, in all | 4095 | 0.25 | 1.76 | 2.64 |
| What the farm adds: `fetch` | 930 | 0.01 | 1.23 | 1.55 |
| What the farm adds: `load` | 4095 | 0.00 | 0.61 | 0.95 |
| What the farm adds: `permit` | 4095 | 0.00 | 0.28 | 0.73 |
| What the farm adds: `save` | 1270 | 0.09 | 1.46 | 1.86 |

1.7 GB of other traces fell due meanwhile. 0 requests failed.

**The machines' cores in the 44 s until 90% had ended**

|  | Machines | Computing | Sending | On disk | Stolen | Waiting | Kernel's part of computing | Busiest machine | Disk busy | MB/s sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| client, 8 cores | 1 | 8% | 2% | 0% | 21% | 69% | 42% | 31% | 0% | 35.0 |
| coordinator, 8 cores | 3 | 28% | 5% | 0% | 19% | 49% | 27% | 65% | 0% | 35.9 |
| store, 4 cores | 6 | 24% | 8% | 1% | 20% | 46% | 53% | 77% | 11% | 8.4 |
| worker, 8 cores | 75 | 80% | 4% | 0% | 6% | 10% | 31% | 95% | 3% | 0.2 |

**The workers meanwhile**

|  | Seconds | Went to |
| --- | --- | --- |
| All, by the coordinators' metrics | 27,169 | fuzz 51%; replay 39%; idle, waiting 5%; load 1%; save 1%; fetch 1%; permit 1% |
| In these jobs | 12,438 | start-up 30%; inputs 27%; stopped 16%; queue, ledger 8%; grace (hit) 7%; fetch, load 6%; tear-down, log 3%; ending (miss) 2%; survey, assembly 1% |

The replays that ended computed for 82% of their time, and waited for the controller's timers in the rest. Replays of over 100 inputs took 47% of these jobs' seconds.

**The median job, and the last ones**

|  | Wait | Inputs of its smallest hit (at second) | Tasks in a row: their seconds | Longest of them | Replays (inconclusive) | Workers held | Machines' slowness | Takeovers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| leaked-grant (far) 61123 | 24 | 29 (9), 16 (11), 7 (13), 5 (15), 4 (15) | 10: queue, ledger 8; start-up 7; survey, assembly 3; grace (hit) 3 | 3 | 99 (0) | 6 | 1.23 | 0 |
| crowded-bucket (far) 61127 | 45 | 1326 (14), 642 (22), 201 (28), 110 (30), 81 (33), 55 (34), 39 (34), 13 (35), 6 (38), 4 (39) | 14: start-up 13; inputs 12; queue, ledger 10; fetch, load 4 | 6 | 196 (0) | 10 | 1.12 | 0 |
| crowded-bucket (far) 61109 | 46 | 1316 (21), 139 (30), 44 (34), 11 (37), 8 (37), 5 (38), 4 (38) | 14: inputs 14; start-up 13; queue, ledger 9; grace (hit) 4 | 13 | 211 (0) | 17 | 1.06 | 0 |
| crowded-bucket (far) 61133 | 46 | 1441 (17), 775 (23), 143 (29), 73 (29), 27 (35), 14 (37), 4 (39) | 13: inputs 15; start-up 13; queue, ledger 8; grace (hit) 4 | 9 | 217 (0) | 15 | 1.02 | 0 |
| retired-group (far) 61101 | 53 | 17 (14), 8 (19), 5 (24), 3 (27), 2 (30) | 16: inputs 21; start-up 11; queue, ledger 8; ending (miss) 5 | 11 | 157 (0) | 13 | 0.91 | 0 |
