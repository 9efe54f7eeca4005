# An independent check of packs, checkpoints and teams

## The problem

A night became one job whose duplicates lie in packs, coordinators began to start from checkpoints, and the farm got teams and pools.
`python -m chaos` was not built to reach these. It has one token, its nights last 40 s at most, and a checkpoint takes 20,000 records.

## How to know that a trace is missing

A night's own counts cannot show it, since they are what is being checked. The test controller's count of its starts cannot either, since it does not tell a fuzzing run from a replay.
So `python -m chaos.flooded` looks into each worker's outbox every 5 ms. Each trace that it sees there must later be listed, counted once, and fetched with the same hash.
It excuses only the traces that were on a disk when it wiped that. In no run did the farm have more traces than it had seen.

Its farm runs from a copy of the source with lower thresholds (`HASTE` in `chaos/edits.py`), such as a checkpoint after 20 records. So **no run reached a checkpoint at its real size.**

## The runs

All ran on four or six cores that other work shared.

| Commit | Run | Outcome |
|---|---|---|
| `eea68c0f` | `--half`, seed 31101 | **Stopped, and not judged.** Another farm had half of its cores. It had already recorded a break of `farm-recovers`: three workers still rested for lack of CPU after 180 s |
| `eea68c0f` | flooded, 31201 | 258 traces seen, and 258 counted. Their hashes were not checked, because the check wrongly took an id for a SHA-256. X18 broke |
| `eea68c0f` | flooded, 31202 | 934 seen, 909 fetched, and 25 wiped with a worker's disk, of which the night said nothing. X18 broke. The check also wrongly counted two traces that it had submitted itself |
| `25d88a72` | `--half --haste --restore`, 31102 | 18 faults, 1,169 traces and 66 results. All 25 checks that were tried were kept. With two machines lost, work resumed in 14.7 s |
| `eef7947b` | flooded, 31203 | 842 seen and fetched. Nothing broke |
| `f50bd3da` | flooded, 31204 | 356 seen, 332 fetched, and 24 wiped with two disks, of which the nights said nothing |
| `f50bd3da` | `--light --haste`, 31103 and 31104 | 17 faults, 652 traces, 32 results and a restore. Nothing broke. No deadline was judged |

In each flooded run, all three coordinators gave the same jobs, bugs and duplicates after a restart, with every copy of the checkpoint damaged, and after a restore on empty disks.
In the last three, a pack outlasted damage to all copies but one. With none left, its traces got 503, all others could be fetched, and a backup exited with 3.

Two scripts, which are not in the repository, each ran at `eea68c0f` and at `f50bd3da`:

- **An upgrade from `2683dbf`,** with results, duplicates, a merge, a title, a muted bug, a fixed one, open searches and an open night. All 1,206 answers were as before, but for the fields that the changelog takes out.
  Every open search ended with a result or as a duplicate, and the night went on into packs. In the second run, 868 answers were also the same from a checkpoint.
- **Pools.** Four machines of one pool certified nothing in 40 s, nor two pools in 20 s. With a third, the result came within 8 s. Then every process of an ephemeral worker got SIGTERM, 66 times, parents first or children first, and up to 20 ms apart.
  Neither Kestrel nor the test controller got a false failure. No worker stayed listed, and no folder was left.

## What broke

| Find | Cause | Now |
|---|---|---|
| A night said that it lacked no trace, when up to 25 had gone with a worker's disk | It subtracts the traces taken from the violations reported. A coordinator's death loses reports and not traces: 435 happened, 361 were reported, and 410 were taken | [Open](../docs/known-issues.md) |
| A team could download the replay logs of another that ran the same build, given their ids (X18) | A file that no record named went with its build | Mended, and checked again |
| A night that was open during the upgrade said that judged runs covered 25% of its time | The earlier release's shifts counted as spent, and not as judged | Mended, and checked again |
| After the upgrade, the same `winnow night` started a second night (V7) | Its key is a hash of the encoded target and topologies, whose fields have changed | Open, and in the changelog |
| A submitted trace's second search could end as a duplicate (J12). This was found by reading | It did not inherit `may_be_duplicate` | Mended, with a simulated test |

## The tests that were replaced

The changed tests of the farm and of `chaos/` were compared with those of `7fcf29cb`, by reading.

- `test_workers_that_get_sigterm_in_mid_shift_report_their_runs` had become weaker, since a lease's regular report could pass it. It now waits for a count that only an ended shift raises.
- The sabotage for `nights-add-up` used to book every ended job twice. It now doubles only shifts, so no broken farm shows that the check catches a failure that is booked twice.
- `nights-add-up` takes the night's own word for its packed failures. Only `chaos.flooded` counts those from outside, and the test suite does not run it.

## Not checked

No run was long enough to archive a spot check, even with the lower thresholds. Nor did any try the retention of packs, teams' weights, TLS, a bucket, `--flood` or `chaos.sabotage`.
No run aimed faults at the experiments that join bugs, at a second search, or at the search's ending on a bug that comes by chance.
