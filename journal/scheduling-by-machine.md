# Scheduling by machine

## The problem

The target is 500 searches of eight teams on 250 machines of 32 workers, at most 1.25 times as slow as 40 on 600. In simulation, three coordinators kept such a farm 35% busy. To place one worker, a coordinator walked every job of the farm.
Each bulletin named every worker, and made each coordinator sort and try all its idle ones. A job with room in its lease drew workers from all coordinators at once.

`python -m bench.farm.burst` was written to show this on real stores and coordinators. Its machines are *stand-ins*: each has its own key and connections, and moves traces of 2.8 MB, logs of 70 kB and answers of 5 kB, but a replay only sleeps for 1.4 s.
The searches are real. A stand-in saves no study, and its surveys and checks take no time.

## What was changed, and what each change gained

| Change | Where | Before | After |
|---|---|---|---|
| A job's coordinator chooses its machines, and prefers its own. Claims are looked up by machine, tasks are stopped only on the machines of the job that is short, and bulletins count by machine | `leases.py`, `scheduler.py`, `preemption.py` | 500 jobs and ten coordinators on 32 cores, three runs: 589 and 78 needless takeovers, and one run in which submissions failed. The traces were in after 51 to 64 s | No takeover, and 22 to 33 s. **But no job ended within a minute, before or after** |
| The same, with 24 jobs at once on 24 simulated machines | | 7, 15 and 9 referrals in 100 tasks | 1.0, 0.2 and 0. Without the preference for its own machines, 1.7, 1.1 and 0.3 |
| A coordinator that is short of CPU plans for 16 replays at most, and starts two plans at most. Idle workers had also been counted twice in what a job could expect | `plan_throttle.py`, `shares.py` | 50 jobs on one coordinator: 35 replays in 22 s | All done in 34 s (one run each) |
| A lease grows only for a job that is clearly short, and shrinks again | `leases.py` | Jobs that came first leased 16 to 24 of 24 machines | 15 at most, before the last of these rules |
| A machine's transfers take turns, the wait before a further store is asked grows while most are slow, and repair rests longer among many stores. **18 stores were added in the same run, so the gain of these alone is not known** | `worker/reach.py`, `blobs/hedging.py` | 5 of 500 done in 90 s | All in 60 s |
| A client asks three coordinators at a time whether they are ready, and not all 24. Stores that do not vote are polled less often | `client.py`, `monitor.py` | 60 s | 50 s (one run each) |

Two further rules were not timed by themselves. Fuzzing beyond its share is now stopped for speculative replays too, and a search's workers wait up to 2 s for its next round before they fuzz.

Teams and urgency are two more levels of the same division (`shares.py`). An urgent job takes four fifths of its own team's workers, and none of another's. In simulation it starts within 2 s, and takes at most 1.5 times as long as alone.

## Questions that only more machines could answer

A run of 500 jobs on 32 cores filled all ten coordinators' cores, and a search costs about 0.5 s of a coordinator. So the target needs some 24 coordinators, beside the stores and the stand-ins.

1. With 24 coordinators, do 500 jobs take about as long as 40, or do the stores or the bulletins give way first? What does the loss of a zone cost?
2. Does the farm's latency hold with 600 real workers on separate machines, with TLS, and how long does the slowest of 40 real searches take?
3. The first question's answer was that six blob servers give way, and then bury themselves in retries. With that repaired, and 18 further stores for blobs alone, does the target hold?

All these runs had TLS, three zones, six voters of 4 cores, and three machines of 8 cores for the coordinators. The machines' speeds differ by up to twice, and their network costs CPU. Each row is one run.

### Stand-ins

`bench.farm.burst --jobs 500 --large 20 --teams 8`. The 20 large traces have six times the bytes and inputs. In the three runs that ended, the slowest of them took 62, 52 and 61 s.

| Jobs, workers | Stores, coordinators | Exact | Median, slowest | All were in after | Traces' bytes fetched, over the distinct ones | An urgent job started after |
|---|---|---|---|---|---|---|
| 40, 608, with 2 GB a minute | 6, 3 | 40 | 22, 26 s | 5 s | 3.8 | 1.0 s |
| 500, 8,000 | 6, 24 | 5 in 90 s | | 39 s | 9.8 | 19 s |
| The same, with turns | 24, 24 | 500 | 43, 60 s | 41 s | 3.3 | 8.9 s |
| The same, with less asking | 24, 24 | 500 | 40, **50 s** | 35 s | 3.5 | 2.6 s |
| The same, losing a zone after about 24 s | 24, 24 | 500 | 49, 69 s | 47 s | | |

So the target of 1.25 times is missed, at 1.9. The last job ends 15 s after the last trace is in. The coordinators' machines were then over 90% busy, and the leading store's ledger took 70% of a core.
On an otherwise idle farm of 24 stores, 10 GB a minute for 15 s were acknowledged in 0.49 s at the median, and 99% within 1.9 s. That was not tried during the burst.

### Real workers

`bench.main --traces 20 --copies 2 --seed 31001 --campaigns 600 --ingest 2`, on 75 machines of 8 workers, at `8eee778b`. These are 14 bugs of Kestrel and Heron. The last release was not run beside it, and its 148 s were of another controller.

| Coordinators | Certified; exact | Median, slowest | Worker-seconds | First replay, median | Added to a replay: median, 90% | 99% of uploads |
|---|---|---|---|---|---|---|
| 3 | 40; 35 | 31, 50 s | 6,815 | 7.2 s | 0.28, 0.71 s | 4.8 s |
| 3, on the same farm | 40; 35 | 36, 54 s | 8,306 | 8.4 s | 0.70, 2.4 s | 23 s |
| 3, once more | 40 ended; not judged | 29, 47 s from the first receipt | 6,214 | | | refused: the disks were full |
| 3, losing two stores, a coordinator and 72 workers after 12 to 23 s | 40; 36 | 36, 60 s | 6,945 | 7.5 s | 0.33, 0.80 s | 9.0 s |
| 6 | 40; 37 | 28, 41 s | 6,617 | 6.2 s | 0.22, 0.65 s | 3.1 s |

The results that were not exact were classed as the same bug by other inputs, but for one with a needless input. A job used six or seven machines at the median, and ten after the loss.

Three coordinators each filled their one interpreter for 20 to 40 s. In a profile, planning had 22%, taking surveys 8%, vetting uploads 8%, and ticks 9%. The first replay waits 2 s for the upload, 1 s for the job to be claimed, 3 s for the surveys and 1 s for the first plan.
Why the second run's uploads were so much slower was not found.

## What was not built

| | Why |
|---|---|
| No referrals | A farm of three machines needs them, since each job needs all three. On a large one they are now 1 to 10 in 100 tasks |
| One call and one permit for a machine | Placing workers and taking heartbeats are together about 5% of a coordinator. Each attempt must still be recorded before it starts (J8), and its permit shares that write |
| Attempts' details in blobs | The blob servers gave way first, and the ledger never did. A blob costs the stores 9 ms, and an append 0.5 ms |
| Plans, vetting and blobs in several processes | This is the next step. Until then, more coordinators and more stores do the same |

## Wrong guesses

- **That placing was the whole bottleneck.** It caused the takeovers. But the first plan of a search with 32 slots took about 0.4 s, and 50 of those stopped a coordinator, with either scheduler.
- **That extra copies feed no overload,** as [an earlier trial](cheaper-small-requests.md) without TLS had suggested. With TLS the six blob servers were full, connections timed out, and traces were fetched 9.8 times over.
- **That a forger shows itself on one trace.** A search seldom gives one machine the same trace three times. A machine of eight workers that forged every hit was not caught, and left a needless input in 6 of 12 simulated results.
  The evidence is now added up over all traces, and 24 of 24 were exact.

An agent of 32 real workers has only run folded onto four cores. It was ready in 12 s, held 259 files, and took 14% of a core, nearly half of that to start sandboxes.
