# Where the time of the main job goes

## The question

On 600 workers the slowest of 40 searches took 110 to 126 s at `984b4db8`, where the target is 35 s, and uploads fell a minute behind. Nobody measured what the machines did meanwhile.
Were they computing, sending, on disk or waiting? Why were the last jobs last, and how far is that from what the hardware allows?

One machine of 32 cores cannot say. There 40 searches queue for the cores, and the stores and coordinators share them with the replays. So this needs the main job at full size, on separate machines.

## The answer

**The slowest job took 196 s, where the limit is 35 s.** With causes that the search can guess it took 99 and 100 s, where the limit is 6 s.

- **The machines were not the limit. Each job waits for its own replays, one after another.** The searches held half of the workers, or a third in the easier mix, and campaigns had the rest. No disk or link was near full.
- **The last ones had more work.** Where no guess helps, the first hit comes after 43 to 72 s and keeps most of the trace. Two or three replays of 15 to 50 s follow each other, on one core each.
- **The median job is mostly fixed costs.** It waits 9 to 12 s for its first replay, has a hit of the result's size 3 to 7 s later, and then takes 14 to 24 s more to end. In a small replay, start-up is 0.8 s of 1.3.
- **Uploads wait for one process.** A client keeps to one coordinator, which mostly used 80 to 100% of a core and took 4 to 16 traces a second, where 13 were due. The other five used about half a core each.

## What was run

Winnow was at `dc5f8e4b`, with TLS, in three zones: 75 workers' machines of 8 cores, six stores of 4, and six coordinators on three machines of 3. That is the full size.

```text
python -m bench.machines KIND FILE --tunnel PROGRAM     on every machine
python -m bench.main --traces 40 --seed 7100 --blind --campaigns 3600 --ingest 2 --readers 50 --json run.json
python -m bench.table run.json --machines FILE...
```

Each trace has 400 switches and 162,000 to 182,000 events. Kestrel's have over 2,000 inputs, and Heron's 55 to 138, since Heron polls so much. The far causes were written without sight of the search.

| Mix | Blind (`bench/corpus/blind.py`) | Far apart: Kestrel; Heron | Kestrel's ten bugs as before |
|---|---|---|---|
| Guessable, without `--blind` and with 2,400 campaigns | 0 | 11; 5 | 24 |
| Blind | 14 | 8; 2 | 16 |

These are virtual machines. A fixed loop took 2.6 times as long on the slowest as on the fastest, and the hypervisor at times took over half of one coordinator's machine (*stolen* below). Their traffic goes through a tunnel, whose CPU counts as *sending*.

| Run | Limit | Half | 90% | Last | Worker-seconds | Uploads: typical, 99% | Exact; same bug by other inputs; extra inputs |
|---|---|---|---|---|---|---|---|
| **Blind** | 35 s | 43 s | 154 s | **196 s** | 45,107 | 31, 77 s | 31; 6; **3** |
| Guessable | 6 s | 31 s | 61 s | **99 s** | 13,666 | 8, 11 s | 28; 12; 0 |
| Again, on the same farm | 6 s | 29 s | 52 s | **100 s** | 12,157 | 45, 50 s | 30; 10; 0 |
| Again, losing a zone 9 s in: two stores, two coordinators and 200 workers | 6 s | 44 s | 82 s | **140 s** | 14,873 | 35, 57 s | 30; 10; 0 |

The blind mix was run only once. All 160 results verified, and no request failed. Acknowledged uploads were not fetched back.
A result with other inputs than the planted ones had to come back, and to pass twice on the correct build. One of those 38, of Heron, failed that check once, beside 14 recordings, and which half failed was not noted.
In 40 further replays it came back 20 times, and passed 20 times on the correct build.

## The table, for the blind mix

**The time, beside the limit**

|  | Seconds |
| --- | --- |
| Send 102 MB at the best rate seen on any link | 0.7 |
| Read a trace, as the quickest tenth did | 2.1 |
| Two rounds of the slowest result's quickest hit: to find it, and to certify it | 3.0 |
| Write the result, as the quickest tenth did | 0.5 |
| **The limit, if the first guess is right** | **6.2** |
| Find 3 of 2168 inputs with no guess, by 42 replays at a time, each of 1.8 s and 20 ms an input | 28.7 |
| **The limit, where no guess helps** | **34.9** |
| The 45,107 worker-seconds that were spent, spread over 600 workers | 75.2 |
| **It took** | **196.4**, 6 times the limit |

**Phases, in seconds since the submission**

|  | Half | 90% | Last | Tail |
| --- | --- | --- | --- | --- |
| The upload is acknowledged | 5.4 | 5.9 | 7.2 | 1.3 |
| A coordinator has the job | 5.7 | 6.8 | 8.0 | 1.3 |
| A worker has read the trace | 9.4 | 11.2 | 12.4 | 1.2 |
| The first replay starts | 11.7 | 13.8 | 16.2 | 2.4 |
| The first hit | 15.6 | 63.1 | 72.0 | 8.9 |
| A hit with 100 inputs or fewer | 15.6 | 105.7 | 144.5 | 38.8 |
| A hit with as few inputs as the result | 18.8 | 141.2 | 157.4 | 16.2 |
| The job has ended | 42.4 | 154.0 | 195.9 | 42.0 |
| **The client has seen it certified** | 42.9 | 154.3 | 196.4 | 42.1 |
| The same, for the 24 with causes far apart | 99.5 | 164.7 | 196.4 | 31.7 |
| The same, for the 16 others | 30.1 | 63.3 | 65.8 | 2.6 |
| A workers' machine has made its last replay (75 did) | 151.4 | 185.8 | 192.5 | 6.7 |

**Single requests, in seconds**

|  | Count | Typical | 99% | Worst |
| --- | --- | --- | --- | --- |
| A client's list of bugs | 688 | 0.50 | 2.20 | 4.25 |
| A client's list of jobs | 697 | 0.33 | 2.55 | 5.51 |
| A client's status | 5499 | 0.33 | 1.68 | 5.52 |
| A client's upload | 2591 | 31.29 | 76.50 | 77.00 |
| A replay of over 100 inputs | 1266 | 18.53 | 50.80 | 61.00 |
| A replay of up to 100 inputs | 4849 | 1.37 | 9.22 | 59.76 |
| What the farm adds to a replay, in all | 6115 | 0.54 | 3.94 | 7.98 |
| What the farm adds: `fetch` | 1491 | 0.01 | 1.25 | 1.59 |
| What the farm adds: `load` | 6115 | 0.00 | 0.63 | 1.11 |
| What the farm adds: `permit` | 6115 | 0.00 | 1.50 | 8.04 |
| What the farm adds: `save` | 1630 | 0.09 | 0.81 | 1.43 |

6.6 GB of other traces fell due meanwhile. 0 requests failed.

**The machines' cores in the 154 s until 90% had ended**

|  | Machines | Computing | Sending | On disk | Stolen | Waiting | Kernel's part of computing | Busiest machine | Disk busy | MB/s sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| client, 8 cores | 1 | 5% | 2% | 0% | 0% | 93% | 32% | 7% | 0% | 26.0 |
| coordinator, 3 cores | 3 | 40% | 7% | 0% | 14% | 39% | 22% | 79% | 1% | 26.2 |
| store, 4 cores | 6 | 19% | 6% | 1% | 11% | 63% | 50% | 81% | 6% | 5.4 |
| worker, 8 cores | 75 | 84% | 4% | 0% | 2% | 10% | 31% | 95% | 2% | 0.4 |

**The farm's own processes meanwhile, as shares of one core**

| On | Program | Count | Median | Busiest | Most seconds over 85% |
| --- | --- | --- | --- | --- | --- |
| coordinator | `winnow coordinator` | 6 | 57% | 81% | 89 |
| store | `nats-server` | 6 | 7% | 11% | 0 |
| store | `winnow store` | 6 | 16% | 42% | 0 |
| store | `winnow.farm.storage.blobs` | 6 | 40% | 52% | 4 |
| worker | `winnow.farm.worker.each_core` | 75 | 21% | 28% | 0 |

**The workers meanwhile**

|  | Seconds | Went to |
| --- | --- | --- |
| All, by the coordinators' metrics | 94,135 | replay 47%; fuzz 43%; idle, waiting 7%; permit 1% |
| In these jobs | 50,376 | inputs 49%; stopped 20%; start-up 13%; queue, ledger 7%; fetch, load 5%; grace (hit) 3%; tear-down, log 2%; ending (miss) 1%; survey, assembly 1% |

The replays that ended computed for 90% of their time, and waited for the controller's timers in the rest. Replays of over 100 inputs took 72% of these jobs' seconds.

**The median job, and the last ones**

|  | Wait | Inputs of its smallest hit (at second) | Tasks in a row: their seconds | Longest of them | Replays (inconclusive) | Workers held | Machines' slowness | Takeovers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| half-handshake 7105 | 43 | 7 (16), 5 (21), 3 (26) | 19: queue, ledger 22; start-up 13; survey, assembly 3; tear-down, log 2 | 1 | 129 (0) | 5 | 0.99 | 0 |
| crowded-bucket (far) 7136 | 163 | 2146 (72), 1338 (103), 946 (117), 28 (137), 13 (142), 9 (144), 5 (148), 4 (149) | 11: inputs 90; queue, ledger 45; start-up 13; survey, assembly 5 | 49 | 312 (0) | 29 | 1.04 | 1 |
| crowded-bucket (far) 7124 | 165 | 1700 (64), 1268 (98), 106 (138), 13 (138), 7 (146), 4 (149) | 11: inputs 88; queue, ledger 40; start-up 15; fetch, load 10 | 31 | 239 (0) | 20 | 1.02 | 1 |
| crowded-bucket (far) 7109 | 185 | 1995 (54), 868 (91), 204 (98), 105 (100), 39 (102), 20 (105), 13 (105), 8 (109), 6 (122), 4 (141) | 24: inputs 93; queue, ledger 37; start-up 27; fetch, load 10 | 42 | 667 (1) | 26 | 1.02 | 0 |
| crowded-bucket (far) 7127 | 196 | 2162 (65), 835 (106), 150 (139), 107 (143), 67 (145), 33 (147), 10 (149), 7 (152), 5 (154), 4 (157) | 24: inputs 94; queue, ledger 46; start-up 28; fetch, load 11 | 31 | 427 (0) | 19 | 0.93 | 1 |

*Queue, ledger* is all that lies between tasks, with the upload and any replay that was stopped. *Slowness* is the fixed loop's time on the machines of those tasks, over the median machine's.

### How the limit was counted

The first limit is for a search that is told the answer. It still has to move and read the trace, see one hit, see five more at once, and write the result. Each step has about the best time that was measured.

With no guess, a blind job can have 42 workers. If each replays a random 29% of what is left, one of them on average has all three early causes, so six rounds do.
That is an estimate and no proof. It assumes that every round is lucky, and takes a replay to cost what it does today, of which [over half](fewer-looks-and-stops.md#the-figures) is Winnow's own.

### Why the last ones were last

| Reason | Blind | Guessable |
|---|---|---|
| More work | **Yes.** Playing inputs is about 90 s of each wait. The first two hits keep 40 to 100% of the trace | **Yes.** The last three are one timer bug of Heron's, at 183 ms an input against Kestrel's 23. Each round takes off only 25 to 50% |
| Waiting for others | 37 to 46 s between tasks, with the takeover. The farm adds 0.5 s to a replay | 10 to 20 s, and 28 to 54 s after the zone's loss |
| A fault | At 124 s two coordinators lost their seven searches and 119 replays. Their machine had 60% stolen, and they logged nothing | The zone cost 40 s at the slowest, and 14 s at the median |
| A slower machine | No: 0.9 to 1.0 | In part: 0.9 to 1.9 |

## What else the runs showed

- **One result had 108 inputs, where four cause the bug** (seed 7103). The search had hits with four at 93 s, but they came back about half of the time. Six small candidates in a row failed their batches, and it ended with an early fallback.
  Hits with 14 to 24 inputs were never put to a batch. Two other results had one and two needless inputs. Each job's reason says that a smaller trace came back less often, or could not be certified.
- Races end slowly. One `takeover-gap` had a hit with its two inputs at 15 s, and ended at 59 s.
- A workers' machine's agent takes a fifth of a core, and a coordinator 20 to 30% before any search arrives.

## Wrong guesses

- **That causes which lie far apart are hard.** The first far cases hid the harm at a switch with no host, among noise on the same hosts and switches. Every job had a hit of under 100 inputs within 22 s, so the blind case was written afterwards.
  In most of them the search also did without the planted move of a host.
- **That a `drop` can be one of the far causes.** It lapses at the next settle.
- **That Heron cannot run on 400 switches.** It can on an idle machine, though 2 of 8 recordings had no violation.

## What stands in the way

1. The long replay: 20 ms an input, on one core.
2. The first rounds of a blind search keep most of the trace, while 43% of the farm fuzzes.
3. Ten to twenty short rounds at the end of every job, and 9 s or more before its first.
4. One coordinator's process for each client.
