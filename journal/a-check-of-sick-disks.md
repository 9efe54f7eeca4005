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
| `a-reverted-store-votes` | The rule for strangers still kept the store out | It takes that rule out too, and wipes the last holder's disk | caught |
| `a-night-books-a-failure-twice`, which is new | It doubled a total that the status no longer shows, in a starved night | It doubles the count in the status, under `--nights` | caught |
| `any-failure-reopens-a-bug` | The run ended before any bug was listed | The plot `fail-after-a-fix` gives a fixed bug an old failure | caught |

### A second pass

Of the other 26, twelve were caught by their own checks:

- Each in its own run: `deep-folders-stop-a-worker`, `a-cold-start-takes-any-disk`, `a-stuck-launcher-is-left-alone` and `only-the-last-build-is-listed`.
- Together in one farm: `replays-ignore-their-build`, `status-shows-what-is-on-trial`, `the-list-of-jobs-crashes` and `a-batch-goes-to-whoever-asks`. The two that trust one clock shared a run too.
- `news-is-posted-only-once` first got away, since no bug was listed while the webhook was flaky. It now plays `fail-after-a-fix`, and was caught in one farm with `any-failure-reopens-a-bug`. On a sound farm at 9623d6fa, `python -m chaos --seed 7 --nights --rounds fail-after-a-fix` broke no promise, and `fixed-bugs-stay-fixed` and `bugs-are-announced` were both tried and kept.
- `a-backup-trusts-any-three` first got away. It now also keeps the backup from fetching what the ledger names, and was caught in the history of a run that we stopped early.

`a-store-is-whole-too-soon` broke its check, but the one finding that we read was a coordinator's refusal, which proves nothing. Its probe has been changed since.

Three were stopped with no verdict: `a-controller-may-take-all`, and the two that accept a campaign before saving it. The first had run for 20 minutes, so the audit now cancels a greedy job after ten, and that breaks `jobs-end-right`.

There was no time for ten: `a-night-books-a-run-twice`, `a-permit-never-runs-out`, `a-takeover-forgets-the-past`, `nobody-takes-over`, `a-wiped-store-never-returns`, `a-worker-rests-for-ever`, `one-machine-is-trusted`, `a-machine-checks-itself`, `workers-take-the-users-slots` and `junk-has-no-quota`.

This pass also found that `--nights` never ran the client that edits bugs, since its pool was one thread short.

## Not run

A bucket, TLS, the full load, a checkpoint of real size, the retention of packs, teams' weights, a revoked pool, 600 workers, and a flood of an hour.
