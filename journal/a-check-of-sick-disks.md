# A check of sick disks, and of the sabotages

Several standstills came from disks that half work, and the fault check had no such faults. It now has a slow disk and a disk without inodes at a cold start, no inodes on any store, passing read errors, a worker's old outbox, and a revert beside an empty disk.

## The run

One run of 34 minutes played each of them, and a full disk at a cold start, with `--light --haste --seed 5` on two cores. It broke no promise. It had 1,758 acknowledged traces and 41 results, and its longest standstill was 20.7 s.

Taking all inodes of six disks, and giving them back, took 13 minutes. So that plot is played only by name.

## The light load starves nights

That run had a single night, which took over 24 minutes for five runs, since searches go first. So `nights-add-up` had almost nothing to check. `--nights` is the light load without the clients' own searches.

## The sabotages

Only 16 of the 42 were run, since each took 4 to 12 minutes on the busy cores that we had. 13 were caught by their own checks:
`a-takeover-takes-a-minute`, `a-refusal-takes-its-time`, `a-later-result-counts-the-earlier-too`, `status-comes-from-a-cache`, `a-blob-has-two-copies`, `keys-are-ignored`, `the-ledger-is-not-synced`, `stores-do-not-sync`, `a-batch-of-three`, `a-worker-quietly-tries-twice`, `an-edit-is-dropped`, and both that forget a revocation.

Three got away, and were changed:

| Sabotage | The likely reason | Change | Then |
|---|---|---|---|
| `a-reverted-store-votes` | The rule for strangers still kept the store out | It takes that rule out too, and wipes the last holder's disk | not run again |
| `a-night-books-a-failure-twice`, which is new | It doubled a total that the status no longer shows, in a starved night | It doubles the count in the status, under `--nights` | caught |
| `any-failure-reopens-a-bug` | It sorted events by their number of fields, to put failures last | It sorts them by their kind | not run again |

## Not run

A bucket, TLS, the full load, a checkpoint of real size, the retention of packs, teams' weights, a revoked pool, 600 workers, and a flood of an hour.
