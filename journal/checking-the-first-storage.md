# What the check found on the first storage

*These runs were of commit 4488833 and before. That storage [has been replaced](a-ledger-that-waits.md), after a later check broke it in five ways.*

On commit `ec20b19`. Each run had 12 workers and the full load. **Nothing acknowledged was lost, none of
the five promises was broken, and the farm always recovered. One run [broke `resumption-within-30-s`](#known-defects), probably through a fault of the check.**

| Where | Seed | Faults | Traces acknowledged | Replays | Losses of two, and the longest standstill |
|---|---|---|---|---|---|
| an 8-core VM | 71 | 90 | 6,904 | 8,597 | 2; 14.8 s |
| | 72 | 115 | 6,889 | 9,732 | 1; 13.2 s |
| `--flood` | 73 | 72 | 5,951 | 9,449 | 1; 13.0 s |
| `--flood --short-turns` | 74: **broke the 30 s** | 84 | 7,132 | 10,921 | 2; **31.9 s** |
| `--groups 2` | 75 | 103 | 7,461 | 7,996 | 2; 13.9 s |
| `kill-a-catch-up` and `power-cut-a-catch-up`, five times each | 77 | 76 | 7,232 | 8,428 | none |
| 14 cores of a shared machine | 76 | 55 | 5,486 | 7,557 | 1; 19.3 s |
| 12 VMs, one for the clients | 70 | 32 | 12,402 | 15,658 | 5; 20.2 s |
| in all | | 627 | 59,457 | 78,338 | 14; 31.9 s |

A fault is one act, on one machine or several. The run on 12 VMs had real partitions (one-way too), power cuts of every machine,
old, empty, slow and full disks, a flipped bit, lost and reordered packets, and clocks up to two days apart. Twice a store lost power in
or just after a catch-up while two others were down: with an old and an empty disk the second time, and with their own the first, when the step that was to
spoil them failed. It ended with the destruction of two of the three stores that held the last writes, and all was read back from the rest.

Every refusal that was timed came within 0.1 s. In seeds 73 and 74, 300 jobs were probed, 138 set aside and 190 split off. In seed 77,
2,448 traces were read from a store that was alone. The webhook was told of 1,512 bugs.

## Known defects

1. **The 30 s is undecided for jobs that are being set aside.** In seed 74 a store and a coordinator were frozen, and five of 72 jobs seemed to stand still for 30 to 31.9 s.
   A job that is set aside may wait, but the check excused it only at the moments when a client saw it so, and a job's one reader could be
   waiting for the frozen coordinator. The check now goes by versions too, which proves that three were set aside. For the other two the history cannot
   tell, and **it still fails the check**. `--flood` now also has a watcher at each coordinator, which lists the running jobs every 2 s. With those, six rounds of `lose-two`
   (seed 74, `--flood --short-turns`, 186 jobs set aside) stood still for 13.4 s at most.
   Once the change had been reviewed, the whole of seed 74 was run once with it, on 12 cores of a shared machine, and kept every check: 83 faults, 8,986 traces, 17.4 s at most.
   One leniency remains: a job counts as set aside when the request was sent, even if the answer came much later, so a request that hangs could hide a stall.
2. A power cut at the very end of a catch-up can still leave a bad disk, as [promise 1](../docs/guarantees.md#1-an-acknowledged-trace-is-saved-and-survives-the-loss-of-any-two-machines)
   says. With two other bad disks, the group would then wait for a salvage. No run has hit that moment.

Those six rounds broke `answers-are-documented`, through a mistake of the check. It asked 155 times to split off a bug's last failure of its own, having taken one of
another target for its twin, and was rightly turned down. That client is mended, and split off 161 failures in the second run of seed 74.

## On earlier commits

| Commit | Runs | What broke |
|---|---|---|
| `bbb7b1f` | 538 faults, 45,924 traces | the 30 s, in 2 of 13 losses (seeds 12 and 13): bugs 8 and 9 |
| `e779f05` | 675 faults, 72,060 traces | `farm-recovers`, with `--groups 2 --seed 45`: bug 13. Also in two light runs at a load of 60, whose logs were not kept |
| `b79f217` | `power-cut-a-catch-up`, light, seed 62 | the farm stopped for good in the first round: bug 13 |
| | an earlier form of that plot, on starved cores, seed 60 | `farm-recovers`, since resting workers were not counted: bug 16. A store also had a hole, in older traces than were probed |
| `ff9d986` | `--groups 2 --seed 45` again: 119 faults, 5,877 traces | nothing. But no store was cut back in it, so it does not test the cure |
| | coordinators' clocks skewed 24 times, light, seed 63 | `bugs-keep-their-ids`, and with it `bugs-are-announced`: bug 19 |
| `f533808` | `power-cut-a-catch-up` four times, light, seed 62 | nothing |
| | `kill-a-catch-up` three times, light, seed 61 | `stores-have-no-holes`. Twice a store passed its hole on, once to both that were refilling: bug 17 |
| with bug 17 mended | the two plots 13 times, light, seeds 61 and 65 | nothing |

No acknowledged trace was lost in any of these. The bugs are numbered as in [the journal](breaking-the-farm.md).

## Other figures

| | | |
|---|---|---|
| A job with 4,905 recorded attempts loses its coordinator and the ledger's leader | replays resume after 13.3 s | `python -m chaos.long_job`, once, on `ec20b19`. A job stops at 5,000 attempts |
| A wiped store with 5 GB, under load | whole in 30 s | [on one machine](storage-under-load.md) |
| The same with 19 GB, and with 23 GB, which filled the disk | whole in 90 and 128 s | this and the next three [on separate VMs](storage-on-separate-machines.md), with `bench.storage.bulk`, `probe` and `crowd`. Nothing above 24 GB a store was tried |
| All five killed, with 21 and 24 GB each and their page caches dropped | whole in 25 and 32 s | it grows with the data |
| Two machines of a second group destroyed during ingest, both leaders | all 4,319 traces came back, 1,915 of them from that group | acknowledgements took 6 s at worst |
| 600 workers fetch 40 traces at once | the slowest append to the ledger takes 0.19 s | 1.8 s if the stores' links are only 1 Gbit/s |
| Hostile requests, 400 for each operation and each kind | no crash and no 500 | `CHAOS_EXAMPLES=400 pytest tests/chaos/test_hostile_requests.py`; the suite runs 40 |
| Sabotages | all 19 caught | on `ec20b19`, in one go |

Earlier runs found other bugs, one of which destroyed acknowledged data. [The journal](breaking-the-farm.md) has
each, with its regression test.
