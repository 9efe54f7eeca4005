# Gaps between a worker's tasks

At most 5% of the workers' time should go outside replays. With 240 traces on 600 one-core VMs it was 6.6%, and
half of that was the gap between tasks. **We found where it went, and took off about half a point. It has not been
measured again at that size, and we expect it to miss there still.**

## It is not the crowding

| | Outside replays: before | After |
|---|---|---|
| 10 traces on 5 workers, five times as crowded: `bench.main --traces 10 --workers 5 --seed 6000` | 2.4%, of which gaps 0.4 | 2.0%, of which gaps 0.3 |
| 240 jobs on 600 stand-ins: `bench.farm.delays --workers 600 --jobs 240 --replay-s 3.5 --load-s 0.17 --seconds 40` | 1.6%; a wait within a job, 17 ms | 1.5%; 13 ms |

One run each, on six cores of a machine with a load of 20 to 55; the differences are noise. All 20 real results were exact.
So neither many jobs to a worker nor 600 workers make the gap. Stand-ins move almost no bytes, though.

## It is the stores

Every attempt of the run on VMs had its times recorded. `python -m bench.gaps run.json` lays them out; these are means.

| From | Gaps | Into another job | Logs saved | The gap | Until the next task is chosen | From then on | A fetch | Saving a log |
|---|---|---|---|---|---|---|---|---|
| 20 s | 1,709 | 12% | 211 | 37 ms | 34 ms | 4 ms | 57 ms | 55 ms |
| 40 s | 1,603 | 37% | 392 | 121 | 58 | 63 | 114 | 160 |
| 60 s | 1,321 | 42% | 271 | 232 | 92 | 140 | 143 | 273 |
| 70 s | 1,119 | 61% | 256 | 322 | 147 | 175 | 161 | 327 |
| 90 s | 138 | 70% | 98 | 92 | 60 | 32 | 72 | 49 |

The two parts of a gap are by different clocks, some 25 ms apart. The gap was shortest when attempts were most frequent.
It grew on all three coordinators alike, once jobs began to be certified: their searches narrow, workers change job
and fetch up to 80 traces a second, and logs and results are saved. Fetching and saving, in which no coordinator has a part,
slowed three- and sixfold in step with it. So we take it that the stores were full, and the permit's write waited with the rest. Whether it was
their disks, their cores or the tunnels, the record cannot say. With 40 traces on 100 workers the gap stayed at 20 to 25 ms.

## Options

| | | |
|---|---|---|
| **Send the task ahead of its write**, if the worker must load the trace. The permit follows the write, as ever | hides the write behind the fetch and the load | chosen |
| Record attempts ahead, several to a write, and give permits on the strength of a recent write | no write in most gaps | not built. The search would have to choose before it has heard the last answer, and [fencing](fencing-replays.md) would rest on two clocks |
| Keep blobs off the ledger's stores | goes to the cause | not tried. It can be judged only on separate machines |

`python -m bench.farm.slow_ledger --seed N` simulates 40 jobs on 100 workers, with writes of 0.12 s. On seeds 1 to 3, the time outside
replays fell from 5.1-5.2% to 4.5-4.7%. With quick writes it is 1.5 to 1.8% either way. Applied to the recorded gaps, the
change would have saved about 290 of 59,372 worker-seconds: 6.1% in place of 6.6. That is an estimate.

## What failed

A job fails when six of its tasks in a row lose their workers, and only a task that was sent counts. Sending earlier
made that easier. In a crash schedule, a coordinator woke from a pause, gave tasks to six workers that it had not heard for
12 s, wrote them all off, and failed a sound job. Now, as before, a task counts only from when it was sent with its write
saved. After that, 1,500 schedules and 300 flooded ones passed.
