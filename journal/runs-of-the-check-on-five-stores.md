# Runs of the check on five stores

All these were made while JetStream ordered the writes of five voters.

These are runs of [the project's own check](../chaos/README.md). **Nothing was lost in them, and no result or status was false.** Yet attacks that were aimed by reading the code found [many bugs](README.md#bugs), some of which lost data, so a clean run proves little.
A fault is one act, on one machine or several. Each run with the full load had a whole farm of 20 nodes on eight cores, which it overloaded, unless it says otherwise.

## After the mends

These ran on one machine that other programs overloaded too. All but those that are marked were made by independent checks. The first row is of the present source.

| Seed, and what it played | Commit | Faults | Traces acknowledged | The longest standstill | Promises broken |
|---|---|---|---|---|---|
| 881417, with TLS: two lost, no quorum, a revert, destroyed holders. The independent check's script, run by a mend's author | `09a36cda` | 28 | 817 | 13.7 s | none |
| 770404, with TLS and an upgrade from `b24dd87f` under load: two lost, full disks, a blackout | `4ca97e38` | 71 | 2,396 | 11.8 s | none |
| 770303, with seven stores and an upgrade from `b24dd87f` under load | `71f637ce` | 42 | 1,892 | 16.4 s | none |
| 770202, with a trace of 168,372 events, which came down to its 10 planted inputs | `71f637ce` | 61 | 844 | 13.2 s, and 24.7 s between two of its few writes | none |
| 770101, with TLS: a split, a revert, bad disks, a third fault | `71f637ce` | 40 | 2,138 | 13.1 s with two lost | the known issue of a third fault (34 s with no write). Beside it, [a night passed whose worker could not upload a failure](bugs/a-clean-run-hid-a-trace-that-was-turned-away.md) |
| 551873, with TLS and half the load: two lost, a split, a blackout, a revert, an old disk. The independent check's script, run by a mend's author | `bac11c78` | 23 | 1,241 | 15.2 s | none by the load. Beside it, the known issues of a third fault (35 s with no write) and of a bug that needs more inputs showed again. A true fix got no verdict while its workers' processes were killed every 3 s, since its longest replay never ended |
| 267772, with TLS and half the load: two lost, a sick worker, a restore | `b24dd87f` | 34 | 2,341 | 20.1 s | none |
| 992062, with the light load: bad disks, a revert, wrong clocks, hostile workers and clients | `b24dd87f` | 67 | 1,280 | not judged | none |
| 96214 and 117961, each with half the load, and beside it GitHub's issues, splits and checks of fixes | `b24dd87f` | 46 | 2,227 | 14.9 s | none by the load. Beside it, [a split deleted its bug](bugs/a-split-deleted-its-bug.md), a killed process cost a true fix its verdict, and [a merged bug's issue stayed open](bugs/a-merged-bugs-issue-stayed-open.md). Those are mended |
| 379488, with TLS and half the load: two lost, a blackout, wrong clocks, bad disks, a sick worker, a restore | `83f1922` | 108, of which 61 were of clocks | 3,629 | **44.6 s** | the 30 s, with one sick worker. Its cause was not found |
| 734348, with half the load: sick workers, polite restarts, stores paused in turns | `83f1922` | 24 | 1,683 | **39.0 s** | the 30 s, with [one sick worker](bugs/a-sick-worker-holds-a-search.md); and a coordinator that was told to stop answered with a bare 500, which is mended |
| 257446, with the light load: hostile workers, clients and controllers | `83f1922` | 14 | 1,036 | not judged | one coordinator took no trace for 15 s, while a second farm shared its two cores. That was not followed up |
| 976011, with the light load: an upgrade from `d608b4d`, nights in a row, a revert | `83f1922` | 22 | 660 | not judged | the same bare 500; and during the upgrade one version of a job had two answers. In those that were read, the newer coordinator had only added new fields |
| 11220, on a bucket, with half the load and a restore, by a mend's author | `83f1922` | 21 | 2,909 | 17.9 s | none |
| 9166, with a flood, by a mend's author, with the second checker too | `75eb544` | 8 | 984 | 13.5 s | none |
| 108218, with TLS and half the load: two lost, a blackout, bad disks, a revert, stores paused in turns | `d608b4d` | 44 | 2,042 | **44.5 s** | the 30 s, by [the price of noticing a revert](bugs/three-stores-wait-after-a-third-fault.md) |
| 207370, on a bucket, with half the load: the bucket frozen, killed and cut off, and a restore | `d608b4d` | 22 | 2,257 | 14.0 s | none |
| 300030, with a flood | `d608b4d` | 8 | 817 | 12.8 s | one search used up its replays and kept 20 needless inputs, by [a cause that is mended](bugs/a-search-that-needed-most-inputs-removed-none.md) |
| 70710: dead routes, lost quorums, full disks, a sick worker | `a7ed621` | 14 | 1,977 | 19.4 s | none |
| 70653, with TLS: two lost, a blackout, hung disks, stores paused in turns | `a7ed621` | 27 | 3,477 | **29.0 s** | none |
| 90702, by a mend's author: workers without blobs, with hung disks, and sick | just before `8547a7f` | | | **31.3 s** | the 30 s, by [a cause that is mended for lost workers](bugs/a-costly-job-waits-over-30-s-for-its-turn.md) |
| 90701, by the same | `71bca6b` | | | **34.7 s**, and 65.5 s when the set-up made every worker sick | the 30 s, by [a cause that is mended](bugs/a-job-stood-still-a-minute-after-a-loss.md) |
| 90617, with TLS: workers without blobs, a split, NATS paused in turns | `341afeb` | 18 | 1,995 | **32.7 s** | the 30 s, probably by the same cause |
| 90616: two lost, full disks, stores paused in turns | `341afeb` | 25 | 1,548 | **51.3 s**, and 32.0 and 31.3 s while most workers rested | the 30 s. The longest is [the price of noticing a revert](bugs/three-stores-wait-after-a-third-fault.md) |
| 90613 to 90615, with the light load: bad disks, reverts, clocks, a restore, hostile input | `bc02fc9` | 229 | 4,779 | not judged | none |
| 90611, with TLS, for 13 minutes | `bc02fc9` | 15 | 3,552 | 13.9 s | the farm did not become healthy, since workers kept resting for want of CPU |

In the five runs from 90613 to 90617, waiting jobs were cancelled so that the audit could end. The check counted those as ended wrongly, and the table does not. In three runs the check also said that a trace was lost, when it had never asked for it; each such trace that was looked for had three sound copies, and the check is mended.
None had separate machines. Those at `d608b4d`, `83f1922` and `b24dd87f` were judged by a second checker as well, which shares no code with the project. [The list of promises](../chaos/promises.md) says which were kept.

## Before the mends

The commits that are named from here on were later folded into `68a4e71`. The first four runs are an independent check, though still the project's own: whoever made them had written none of the farm, took new seeds, and ran each once.
The check was not kept from seeing anything, but its first three runs were begun before any of the farm's code had been read.

| Options of `python -m chaos` | Commit | Faults | Traces acknowledged | Losses of two machines; the longest standstill | Promises broken |
|---|---|---|---|---|---|
| `--seed 7301 --minutes 12` | `3e5c7f6` | 106 | 5,286 | 1; 14.4 s | none |
| `--seed 7302 --flood --minutes 12` | `3e5c7f6` | 45 | 5,643 | 1; 23.4 s | none |
| `--seed 7303 --early-results --minutes 12` | `3e5c7f6` | 185 | 6,609 | | none |
| `--seed 7304`, ten plots | `5bc7058` | 18 | 5,129 | 6; 19.0 s | none |

Of these 354 faults, 166 only set a clock. The check opened the logs of 860 results. No result grew, though 136 jobs reported twice. All 134 refusals that were timed came within about a second.
None of the four had separate machines, TLS, a bucket, more than five stores or a restore, and in none was a search seen to be set aside.

The runs before them were made by those who had just mended the farm, and so are not independent.

| Options of `python -m chaos` | Commit | Faults | Traces acknowledged | Losses of two machines; the longest standstill | Promises broken |
|---|---|---|---|---|---|
| `chaos.apart`: 13 separate VMs with TLS, and real power cuts, partitions and wrong clocks | `ed2c3c7` | 18 | 7,167 | 5; 14.4 s | none |
| `--seed 4001 --minutes 16` | `4f9878e` | 158 | 7,617 | 2; 13.8 s | none, but **a flipped bit was found only after 183 s** |
| `--seed 596`, six plots | `4f9878e` | 15 | 3,631 | 5; **28.4 s** | none |
| `--seed 5002 --light --stores 7 --early-results --restore`, six plots | `4f9878e` | 42 | 587 | | none |
| `--seed 5003 --light --bucket`, six plots | `95a1ef4` | 10 | 676 | | none |
| `--seed 596`, seven rounds | `881d703` | 13 | 3,008 | 6; 16.2 s | none |
| `--seed 5004 --flood --short-turns --minutes 5` | `881d703` | 51 | 2,185 | | none |
| `--seed 4001 --minutes 14` | `5b4c538` | 158 | 5,831 | 2; 13.5 s | none |

The causes of the two figures in bold were mended in `881d703`. Two wiped stores now refill in about 30 s under the same load.

Other runs **did break promises**:

- [Two broke the promises of recovery](checking-clocks-keys-and-limits.md#the-runs), with a refill of 196 s, a standstill of 34.7 s, and a coordinator that counted a worker too few.
  Their logs were gone, so [the causes that were mended](where-recovery-went-slow.md) are likely ones, and not proven.
- In one that had only four cores for the whole farm, the farm did not become healthy again, because its workers [kept resting for want of CPU](where-recovery-went-slow.md#the-job-that-stood-still).
- In an earlier one, three controllers [went past a worker's limits unseen](checking-clocks-keys-and-limits.md#the-runs). That is mended.

Each of the 41 deliberately broken farms was caught by its check, two of them only after the check had been sharpened. Nine were tried again on the source of the latest run, and all were caught.

**What these runs could not see.** No run lasted over 20 minutes, so none had every plot. No real VM was reverted: a frozen process and its copy stood in for one. The workers ran as root.
Except in the run on 13 VMs, the nodes shared one kernel and one real disk, and a wrong clock reached only Python, and not NATS or the file system.

The check takes the farm's word for a candidate's identity, and for its five replays having run in real time. It does not judge whether a duplicate has the same cause as its original, nor whether shares are fair.
