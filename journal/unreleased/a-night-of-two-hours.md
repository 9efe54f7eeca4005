# A night of two hours on separate machines

## The question

Nights on one machine of 32 cores have lasted 22 minutes at most, and none had more than a few core-hours. They left three things open.

1. Does the list keep to about one entry for each bug in nights of 20 core-hours? Short nights do not show the long tail. Four such nights are 80 core-hours, which is more than one machine has in two hours.
2. Do nights of real controllers go on, and add up, while whole machines lose their power, their disks and their network? On one machine, all nodes share a kernel and a disk.
3. Does anything grow or slow down with time?

The smallest farm that answers them has six stores, three coordinators and 14 workers' machines of four cores, of which a part goes to faults, labelling and nights with the bugs off.

Two more questions need 600 workers for a few minutes, since a coordinator's and a store's load is what is asked about.
How long does the slowest of 40 full-size traces take now? And do searches beside etcd and ZooKeeper, which all ran out of time on such a farm, now end in five minutes when 40 run at once?

The first half hour showed several faults in the sorting of failures, which were then fixed. A running night keeps its old entries, so only a fresh one can show the list that the fixed code makes.
That second night has the same 80 core-hours, on 192 workers for 25 minutes.

## The long night

Four nights of two hours ran side by side on 56 sandboxed workers, with TLS and without `trust_one_machine`. [The second night's figures](../what-real-nights-showed.md) are the better guide to the list of bugs.

| Minute | Fault |
|---|---|
| 13 to 20 | a coordinator, a store and a workers' machine each lose their power; a machine is paused for 25 s; a zone is cut off for 60 s |
| 26 | every machine loses its power, and comes back with newer code (`b2923436` to `4501199d`) |
| 39 to 47 | a zone loses its power for 120 s, and a third store is paused for 8 s meanwhile; a worker's disk is wiped; a store's disk makes 30 operations a second for 90 s |
| 47 | every program is stopped, and comes back as `93acaa02` |

| | Kestrel | Heron | Osprey | Gannet |
|---|---|---|---|---|
| Runs; of those, lost | 6,237; 27 | 6,942; 25 | 2,182; 31 | 1,352; 35 |
| Failures; with no result at the end | 4,761; 2,237 | 5,788; 5,320 | 2,010; 1,135 | 1,150; 955 |
| Entries | 22 | 12 | 8 | 4 |
| Worker-hours; the share of fuzzing | 21; 69% | 18; 83% | 23; 63% | 27; 55% |

All four ended on time with a verdict, and needed no operator but to start the programs again. `verify` accepted all 135 results. No record of acknowledged traces was kept outside the farm, so this is no check of promise 1.
A store's memory went from 253 to 314 MiB, and a coordinator's from 207 to 385 MiB in the last 65 minutes. Whether that levels off in eight hours is not known.

Four nights of 24 minutes with the bugs off ran through the first faults. All passed, with 227, 185, 64 and 63 clean runs and no alarm.

**What spoilt it.** The replays that label results were urgent, and took about half of the workers from minute 47 until they were cancelled at minute 74. So most later results have no label, and too many failures stayed unsorted.

## The main job on 600 workers

The farm had six stores of 4 cores, three coordinators of 8, and 75 workers' machines of 8, with TLS. Traffic went through tunnels that use the machines' cores, and their processors may differ by a factor of two.
The command was `python -m bench.main --traces 40 --seed 53001 --campaigns 600 --ingest 2`, at `b51cb9c4`. Those 40 traces, of 19 bugs, were used for nothing else. No earlier release was run on this farm.

| Run | Slowest | Median | Exact, of 40 certified | Worker-seconds | 99% of uploads |
|---|---|---|---|---|---|
| 1 | 40.5 s | 23.3 s | 39 | 7,115 | 1.4 s |
| 2 | 40.2 s | 22.9 s | 39 | 7,190 | 1.6 s |
| 3 | 43.7 s | 22.6 s | 39 | 7,185 | 0.8 s |
| A store, a coordinator and 64 workers lose their power after 12 s | 52.1 s | 27.8 s | 38 | 7,351 | 2.2 s |

The results that were not exact had other inputs for the same bug. At the median, the first replay began after 4.7 to 5.2 s, and the farm added 0.14 to 0.15 s to a replay.

The fuzzer's 40 longest failures ran once, at `93acaa02`. Their times are from the jobs' records, since the benchmark was cut off while it checked the results, so those are not audited.
There were 39 results, with a median of about 24 s. Two took 72 and 101 s, and one job had none when it was cancelled at 120 s.

With 8,000 stand-in workers on the same stores and coordinators, the slowest of 500 searches took 53.5 s, against 19.5 s for 40 on 600. The uploads alone took 33 s.
An urgent job in that burst began after 9.0 s and took 30.3 s, against 0.6 s and 10.7 s on the idle farm. Each of these ran once.
