# Where the time goes, with fewer turns

## The question

[The last table](where-the-time-goes-after-overlapping.md) blamed the number of replays in a row. Since then a search needs [fewer of them](fewer-replays-in-a-row.md), in a model and with real replays on an imagined farm.
Neither has slow machines, workers that must first stop fuzzing and load a trace, or coordinators that plan for seven searches at once. Is the slowest of 40 searches within 35 s and 8,000 worker-seconds on 600 real workers, for traces that nobody has tuned on? And what does the loss of a zone add?

## The answer

**The slowest job took 51 to 56 s where no guess helps, and 47 s where guesses do. The target of 35 s is missed.** The 8,000 worker-seconds are met only where guesses help. The loss of a zone added 11 s, where 15 are allowed.

| Mix | Commit | Half | 90% | Last | Within 35 s | Worker-seconds | Uploads: typical, 99% | Exact; same bug by other inputs; extra inputs |
|---|---|---|---|---|---|---|---|---|
| Blind | `42aad99c` | 35 s | 87 s | 134 s | 20 | 27,786 | 0.55, 1.7 s | 32; 6; 2 |
| Blind, first | `c60470bf` | 26 s | 45 s | **51 s** | 25 | **13,350** | 0.25, 1.0 s | 33; 6; **1** |
| Blind, second | `c60470bf` | 26 s | 45 s | **52 s** | 26 | **12,932** | 0.25, 0.6 s | 34; 6; 0 |
| Blind, third | `c60470bf` | 24 s | 48 s | **56 s** | 25 | **12,698** | 0.28, 0.8 s | 34; 6; 0 |
| Guessable | `42aad99c` | 22 s | 38 s | 63 s | 33 | 8,888 | 0.31, 1.0 s | 30; 10; 0 |
| Guessable | `c60470bf` | 20 s | 30 s | **47 s** | 36 | 5,908 | 0.32, **1.3 s** | 27; 12; **1** |
| Guessable, losing a zone after 8 s | `c60470bf` | 28 s | 45 s | **58 s** | 33 | 6,916 | 0.38, **4.1 s** | 28; 12; 0 |

The machines, commands and checks of results are those of the last table, with `--seed 9400`. All 200 results were certified and verified, and no request failed. Read the gains with these in mind:

- **The old rows are of other traces and other virtual machines, and were not run in turns with the new.** The hosts were quieter this time: 2% of the workers' CPU was stolen, against 9%, and 4% of the coordinators', against 24%.
- All changes since were measured together, among them a quicker survey and a cheaper start of Heron.
- **The seeds are fresh, but the blind bug is the one that was tuned on.** Its causes are all of one kind, which a guess now tries. In a model, causes of mixed kinds take a quarter longer.
- The five runs used one farm, in the order blind, guessable, blind, blind, zone, and all the same 54 traces. Only the first met machines that were not yet trusted.
- Both results with extra inputs are of one trace of `takeover-gap`. Its two planted inputs hit about every other time in the forms that were tried, and two more failures of links made it sure. The result says that some inputs may be needless. The other three runs found a sure form of the two.
- With the zone lost, the slowest upload took 24 s.

## The table, for the first run of the blind mix

**The time, beside the limit**

|  | Seconds |
| --- | --- |
| Send 103 MB at the best rate seen on any link | 0.4 |
| Read a trace, as the quickest tenth did | 1.2 |
| Two rounds of the slowest result's quickest hit: to find it, and to certify it | 3.4 |
| Write the result, as the quickest tenth did | 0.4 |
| **The limit, if the first guess is right** | **5.4** |
| Find 3 of 2246 inputs with no guess, by 42 replays at a time, each of 1.3 s and 8 ms an input | 14.8 |
| **The limit, where no guess helps** | **20.2** |
| The 13,350 worker-seconds that were spent, spread over 600 workers | 22.2 |
| **It took** | **51.2**, 3 times the limit |

**Phases, in seconds since the submission**

|  | Half | 90% | Last | Tail |
| --- | --- | --- | --- | --- |
| The upload is acknowledged | 1.5 | 1.8 | 2.1 | 0.3 |
| A coordinator has the job | 1.6 | 2.0 | 2.3 | 0.3 |
| A worker has read the trace | 3.6 | 4.4 | 5.3 | 0.8 |
| The first replay starts | 4.8 | 5.9 | 6.4 | 0.5 |
| The first hit | 7.6 | 20.4 | 22.2 | 1.9 |
| A hit with 100 inputs or fewer | 7.6 | 34.0 | 35.8 | 1.8 |
| A hit with as few inputs as the result | 10.1 | 37.2 | 42.3 | 5.1 |
| The job has ended | 25.3 | 44.5 | 51.1 | 6.6 |
| **The client has seen it certified** | 25.5 | 44.9 | 51.2 | 6.4 |
| The same, for the 24 with causes far apart | 39.2 | 46.0 | 51.2 | 5.3 |
| The same, for the 16 others | 17.7 | 26.1 | 30.6 | 4.5 |
| A workers' machine has made its last replay (75 did) | 40.9 | 45.4 | 48.8 | 3.4 |

**Single requests, in seconds**

|  | Count | Typical | 99% | Worst |
| --- | --- | --- | --- | --- |
| A client's list of bugs | 239 | 0.04 | 0.14 | 0.15 |
| A client's list of jobs | 259 | 0.04 | 0.16 | 0.25 |
| A client's status | 1953 | 0.03 | 0.13 | 0.28 |
| A client's upload | 689 | 0.25 | 1.00 | 1.09 |
| A replay of over 100 inputs | 717 | 4.02 | 19.61 | 20.46 |
| A replay of up to 100 inputs | 3073 | 1.24 | 4.77 | 10.25 |
| What the farm adds to a replay, in all | 3790 | 0.18 | 1.22 | 2.11 |
| What the farm adds: `fetch` | 910 | 0.01 | 0.51 | 0.69 |
| What the farm adds: `load` | 3790 | 0.00 | 0.61 | 1.28 |
| What the farm adds: `permit` | 3790 | 0.00 | 0.18 | 0.61 |
| What the farm adds: `save` | 1222 | 0.03 | 0.49 | 0.57 |

1.8 GB of other traces fell due meanwhile. 0 requests failed.

**The machines' cores in the 45 s until 90% had ended**

|  | Machines | Computing | Sending | On disk | Stolen | Waiting | Kernel's part of computing | Busiest machine | Disk busy | MB/s sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| client, 8 cores | 1 | 6% | 2% | 0% | 0% | 92% | 32% | 8% | 0% | 37.3 |
| coordinator, 8 cores | 3 | 30% | 5% | 0% | 4% | 60% | 22% | 53% | 5% | 38.4 |
| store, 4 cores | 6 | 26% | 9% | 1% | 3% | 62% | 52% | 54% | 7% | 8.0 |
| worker, 8 cores | 75 | 86% | 4% | 0% | 2% | 8% | 33% | 97% | 3% | 0.2 |

**The farm's own processes meanwhile, as shares of one core**

| On | Program | Count | Median | Busiest | Most seconds over 85% |
| --- | --- | --- | --- | --- | --- |
| coordinator | `winnow coordinator` | 6 | 30% | 34% | 1 |
| coordinator | `winnow.farm.coordinator` | 12 | 42% | 69% | 14 |
| store | `nats-server` | 6 | 13% | 17% | 0 |
| store | `winnow store` | 6 | 25% | 75% | 4 |
| store | `winnow.farm.storage.blobs` | 6 | 39% | 43% | 1 |
| worker | `winnow.farm.worker.each_core` | 75 | 22% | 27% | 0 |

**The workers meanwhile**

|  | Seconds | Went to |
| --- | --- | --- |
| All, by the coordinators' metrics | 27,427 | fuzz 48%; replay 45%; idle, waiting 5%; load 1% |
| In these jobs | 13,428 | inputs 27%; start-up 27%; stopped 25%; grace (hit) 6%; fetch, load 5%; queue, ledger 5%; tear-down, log 2%; ending (miss) 2%; survey, assembly 1% |

The replays that ended computed for 85% of their time, and waited for the controller's timers in the rest. Replays of over 100 inputs took 57% of these jobs' seconds.

**The median job, and the last ones**

|  | Wait | Inputs of its smallest hit (at second) | Tasks in a row: their seconds | Longest of them | Replays (inconclusive) | Workers held | Machines' slowness | Takeovers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| spent-guards (far) 9401 | 26 | 9 (6), 5 (11), 3 (12) | 11: start-up 8; queue, ledger 6; inputs 4; grace (hit) 4 | 4 | 68 (0) | 6 | 1.02 | 0 |
| retired-group (far) 9438 | 45 | 17 (8), 4 (18), 3 (19), 2 (20) | 11: inputs 18; start-up 9; queue, ledger 6; grace (hit) 4 | 10 | 113 (0) | 10 | 1.16 | 0 |
| crowded-bucket (far) 9406 | 46 | 1403 (22), 151 (29), 33 (34), 19 (35), 14 (36), 7 (38), 5 (39), 4 (39) | 15: inputs 15; start-up 13; queue, ledger 8; grace (hit) 5 | 14 | 185 (0) | 14 | 0.98 | 0 |
| crowded-bucket (far) 9424 | 46 | 1402 (20), 722 (31), 35 (36), 15 (36), 6 (37), 4 (39) | 10: inputs 19; start-up 11; queue, ledger 6; fetch, load 4 | 18 | 171 (0) | 28 | 0.89 | 0 |
| crowded-bucket (far) 9412 | 51 | 1296 (20), 876 (28), 265 (33), 48 (35), 28 (36), 13 (37), 8 (39), 6 (40), 4 (42) | 11: inputs 21; start-up 12; queue, ledger 7; grace (hit) 4 | 18 | 194 (0) | 19 | 1.38 | 0 |


### Why the last ones were last

| Reason | Blind | Guessable |
|---|---|---|
| More work | **Yes.** The first hit came at 20 to 22 s, from a replay of 1,300 to 1,400 inputs. One such took 13 s here, where it takes 5 to 6 s on a quiet core | **Yes.** The last three are Heron's timer bug. Its short replays take 2 to 6 s, and its batch 8 to 10 s |
| A slower machine | The last had 1.38, and the two before it under 1 | 0.9 to 1.3 |
| Waiting for others | 6 to 8 s between tasks | 6 s |
| A fault | No takeover | No takeover |

## What stands in the way

1. **A blind search's first hit** comes at 20 s, and it has 100 inputs at 34 s. From there it takes 11 s to the end, where it took 34. So the long replays are the bottleneck again, on machines whose cores are all busy.
2. **A quarter of the blind mix's seconds go to replays that are stopped.** Cuts of the whole trace fill every slot while the guess of one kind runs. Making them wait saved an eighth of the work in the model, and cost a fifth more time where that guess misses. A cap on their number was not tried.
3. **A bug with a timer** knows its inputs at 20 s, and begins its batch at 35 s. It halves its wait and drops its orderings one turn after another, and each turn waits for replays of 5 s that miss.
4. **The first replay** starts after 4 to 5 s, where the aim is 2. The upload takes 1.5 s, the slower of two surveys 2 to 3 s, and the first plan most of the rest.
5. **A bug that comes by chance** took up to 22 tasks in a row, and 36 s.
