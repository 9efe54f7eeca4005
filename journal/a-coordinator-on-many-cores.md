# A coordinator on many cores

This was first built on 8c64a323, and its figures are from then. [What was released](uploads-that-keep-up.md) has no further processes for clients, and waives no logs.

## The problem

A coordinator was one Python process. On separate machines, [three were full for 20 to 40 s](scheduling-by-machine.md) while 40 searches began, and the slowest hundredth of the uploads took 5 to 23 s.
Their machines had seven idle cores each. An operator could name each host eight times, but then had 24 addresses, and uploads still waited behind searches.

A search of stand-ins costs its coordinator about 1 s, and the upload of its trace 0.06 s. So 500 need at least 22 s of 24 cores, and 177 s of three.

## The options

| | |
|---|---|
| Plans in a pool of processes | Planning was 22% of a coordinator, so it would gain at most that. Each process would need a copy of the search |
| Only uploads in further processes | Uploads would no longer wait, and searches would gain a fifth at most |
| **Further processes that are whole coordinators** | All the work is spread. A job's log already fences off any coordinator, so the loss of a process needs no new rule. But each hears of every job |

The first two were only reasoned from the profile.

## What was built

- A coordinator starts one process for jobs for every 50 workers that fall to it, on three quarters of its cores at most. For every three of those it starts one more for clients, which shares its listening socket.
- The first process then takes no new jobs, and sends each idle machine to one process for jobs. If all those are lost, it takes jobs again.
- A farm of three coordinators and up to 150 workers starts none, so `winnow up` is as it was. A fixed number by cores was not built, since every process reads every other's bulletins, also on a small farm.
- Until one of a machine's logs has passed its check, all its replays keep theirs. The coordinator now *waives* the others once the first has passed, and those that have not begun to upload are not saved. They were never read.

## What it gains

`python -m bench.farm.burst --tls` with six stores and three coordinators, all on one quiet machine of 32 cores. The workers are stand-ins. "After" also has the stores' changes in `bench/alternatives/unreleased.patch`.

| 40 jobs on 608 workers, with 2 GB a minute; three runs in turns | Before | After |
|---|---|---|
| Slowest | 24.6, 29.6, 24.5 s | 21.8, 19.3, 20.5 s |
| Median | 20.8, 22.8, 20.5 s | 16.0, 16.5, 16.4 s |
| First replay, median | 2.3, 2.7, 2.5 s | 2.1, 1.5, 1.8 s |
| Added to a replay, median | 0.10, 0.10, 0.09 s | 0.08, 0.08, 0.09 s |
| The same, 90th percentile | 0.32, 0.31, 0.48 s | **0.99, 0.81, 1.04 s** |
| 99% of uploads | 1.7, 3.0, 1.3 s | 0.74, 0.58, 0.95 s |
| An urgent job started after | 0.9, 1.2, 0.6 s | 0.6, 0.3, 0.3 s |
| It took | 19.4, 24.6, 17.6 s | 10.9, 12.5, 13.2 s |
| Coordinators' CPU for each replay | 18, 21, 16 ms | 28, 26, 28 ms |

The 90th percentile rose because all 600 first logs now came at once, and a waiver then waited for the next heartbeat.

Of 500 jobs on 8,000 workers, 10 were done after 96 s before. After, all 500 were done in 50 s, with the machine's cores full. That is one run each.

## Questions that only more machines can answer

1. That run filled all 32 cores. With three coordinators of 8 cores and six stores of 4, which gives way first: the coordinators, the blob servers or the leading store?
2. Do 40 real searches on 600 workers gain as much as the stand-ins' did?

### The burst on separate machines

Six stores of 4 cores and three coordinators of 8, in three zones, with TLS and stand-in workers. Each row is one run.

| Jobs, workers | Exact | Median, slowest | All traces were in after | Added to a replay: median, 90% |
|---|---|---|---|---|
| 40, 608, with 2 GB a minute | 40 | 16, 19 s | 2.5 s | 0.11, 0.39 s |
| 500 and 20 large ones, 8,000 | 500 | 44, **56 s** | 37 s | 0.38, 2.7 s |

So a default farm now does about what took 24 stores and 24 coordinators before. But the ratio is 2.9, and the aim is 1.25, or 24 s.

**The blob servers give way first.** Five of them were at 80 to 100% of a core for most of a minute. The coordinators' machines were two thirds busy for 45 s, so they alone need 30 s, and the aim is out of their reach too.

| A blob server's work, on one machine | Measured | Hashing, encrypting and copying alone |
|---|---|---|
| Save a copy of a trace of 2.8 MB | 23 ms | about 6 ms |
| Serve it | 18 ms | about 6 ms |
| Save a copy of a log of 70 kB | 3.9 ms | about 0.2 ms, and two syncs |
| Serve it | 2.0 ms | about 0.2 ms |

Those figures include the repair that the transfers bring about. Its listings were about a quarter of the time, so a store that is whole and busy now puts them off by up to 30 s.
A job still saves 16 to 19 small blobs. Six are its certificate's logs and its result, and most others are spot checks.

### The main job on separate machines

`bench.main` on 600 real workers, with the same three coordinators. This is one run, and it also has that day's changes to the search.

| | [Before](scheduling-by-machine.md#real-workers), two runs | After |
|---|---|---|
| Median, slowest | 31, 50 s; 36, 54 s | 23, 39 s |
| Exact, of 40 certified | 35; 35 | 34 |
| First replay, median | 7.2 s; 8.4 s | 5.3 s |
| Added to a replay: median, 90% | 0.28, 0.71 s; 0.70, 2.4 s | 0.13, 0.28 s |
| 99% of uploads | 4.8 s; 23 s | 1.2 s |

The first replay waits 1.0 s for the upload, and 1.0 s for its three copies and the job's claim. Then it waits 0.4 s for workers to stop fuzzing, 2.7 s for the surveys, and 0.2 s for the plan.

The waived logs, the comparisons that are put off and the further processes' slower polls of the stores were not timed by themselves.

## Machines that come and go

One run each, on four crowded cores.

| | Aim | Measured | Method |
|---|---|---|---|
| The longest that a search stands still after all coordinators are killed and restarted | under 30 s | 22 s | `bench.farm.recovery --turnover 240`, with stand-ins, and `cores` set to 4 |
| The same while half of the machines are killed and replaced each minute | under 30 s | 5.6 s | the same |
| The part of its cores' time that a night then keeps, if the machines get SIGTERM | 80% | 89% | `bench.farm.turnover --machines 3 --cores 1 --seconds 240`, with Kestrel on 400 switches |

That night ended as unjudged all the same, since 5 of its 31 runs were cut short.

## What was not built

In a process for jobs, planning has 45% of the time, workers' calls 24%, and ticks 11%.

| | Why |
|---|---|
| One permit for a machine's attempts, and no referrals | Placing workers is 5% of such a process, and a permit shares the write that promise J8 needs anyway |
| Attempts' details in blobs | The blob servers are full, and the ledger is not |
| Spot checks' logs over the bus, and not as blobs | It would spare the stores half of their small blobs. But a worker repeats its answer each second until it is taken, so a slow coordinator would be buried in logs |
| Fewer spot checks | A job discredits a machine only by its own checks |
| A blob server of several processes | The stores' machines had one idle core of four. Its quotas, its repair and its watch for vanished files would all have to be shared |
| A certificate's replays that share a core | They are a seventh of the workers' time in the main job, where over half of all workers still fuzz. A replay that is short of CPU does not count, and is made again |
| The first replay within 2 s | Two machines must first survey the trace, which takes 1.5 s of CPU here and 2 to 2.6 s on those machines |
