# Duplicates in packs, and a night as one job

**The problem.** A duplicate was a job: five writes, 8.6 kB of ledger for good, a blob with twelve fsyncs, and a task to check it. Each worker's shift was a job too.
A night had to stop at 100,000 failures, which a bad build reached within 80 minutes on 600 workers. The aim was 300 failures a second, in 200 MB of ledger an hour.
That is 185 bytes a failure. The blob servers managed about 145 blobs a second, so one blob for each failure was out too.

## What was chosen

The wait of 20 s lost traces, and [has been replaced](a-flood-that-loses-nothing.md).

A machine gathers its failing traces for 20 s and saves them as one pack. A coordinator reads only the pack's head, and adds 14 bytes a failure to the night's log. Another machine checks the whole pack,
and the night then adds its failures to a count for each *class*: those that the sorter would file alike. Only a failure that is to be searched gets a job. The log moves into blobs as it grows.

Only this design was built. The others were ruled out by the arithmetic below.

| Question | Not chosen | Why |
|---|---|---|
| How is a trace found by its id? | an index of hashes | 180 nights of eight hours have 1.5 billion. An id that names its night and entry needs none |
| When is a pack closed? | as soon as the last one is acknowledged | a machine has 1.2 failures a second, so packs would hold one or two |
| Where are the counts? | a job for each class | 2,000 classes, each written every 10 s, are 1 GB an hour |
| Who holds a night's shifts? | one coordinator | it would serve 8,000 workers, and its death would stop them all |
| | a job for every 128 workers | still 6,000 jobs a night |

Every coordinator now leases its own workers to the night. A shift still follows the rules of a campaign, but only in memory, so all that had been learned about sick workers and blame still holds.
A night with a count of runs, and a campaign, keep a job for each run, since scripts read those.

**The price.** A trace that waits for its pack is lost if its machine's disk is destroyed in those 20 s. A restart loses none, and an agent that is told to stop hands them in.
The first three failures of each mistake on a machine do not wait. The night counts what it lacks, and then cannot pass. But an independent check found that count at 0 with 25 traces gone: coordinators had died with reports of other failures, whose traces made up the difference.
And the check of a fix replays only 1,000 of a bug's packed duplicates, and says how many it has left.

## A bug that looks just like the common one

No look at a trace can find it. We considered a cheap replay of each failure against the known results, on the machine that found it. [The probes](floods.md) were just that, and explained only 3 or 4 of 22 of the fuzzer's traces.
A stand-in would have passed any probe, and proved nothing. So the experiment is still a whole search, of one failure in 400, up to 2,300. Those find a bug that is one in 500 with a chance of 99%.

The workers limit that first. With replays of 3 s, 300 workers searched 87 samples in eight minutes, and 600 searched 112 in under five. At those rates an hour gives a chance of 72% and 95%.
In the three runs below it was found once, which was lucky. A bug that needs more than the common one is found sooner, since every other sample is of the class that has had the fewest.

## Figures

`python -m bench.farm.flooded_night`: six real stores, three coordinators that do not trust one machine, and stand-in workers with real outboxes. One run each, on a loaded machine.
The first two had traces of about 1 kB and three cores, which limited the rate. The third had 11 kB and nine cores. No run has lasted an hour, or had traces of real size.

| Machines, workers | Length | Failures a second | Counted, of those found | 99% counted within | Ledger | Jobs | A new bug listed after | The look-alike |
|---|---|---|---|---|---|---|---|---|
| 100, 600 | 5 minutes | 169 | all 46,351 | 29 s | 14 MB | 610 | 50 s | after 135 s |
| 25, 300 | 9 minutes | 192 | all 94,025 | 24 s | 10 MB | 167 | 43 s | not found |
| 100, 600 | 4 minutes | 305 | all 66,122 | 19 s | 15 MB | 408 | 30 s | not found in 163 searches |

As jobs, the second run's failures would have taken 810 MB. Of its 10 MB, 6.6 are logs of searches and of the night, which are dropped 20,000 writes later.
The third wrote at 250 MB an hour, of which a third stays. So an hour should leave about 80 MB, and the last 20,000 writes.
The coordinators used 0.4 to 0.7 cores in all. Packs and leases were not measured apart.

## What went wrong on the way

- **One coordinator got every worker.** Each lease asked for the whole farm, and the first to ask got it. A lease now asks for 1.25 times an even part.
- **A flood's first seconds made 498 jobs.** Traces that were already queued on a machine went one by one. They are now packed as soon as the night asks for packs.
- **The look-alike's one result made all 46,283 duplicates `unsorted`,** since two bugs then explained each. Where there are many results, a large majority now decides.
- **The traces of a rejected pack were listed twice,** as jobs and as duplicates. A simulation that fetches every id found that.
