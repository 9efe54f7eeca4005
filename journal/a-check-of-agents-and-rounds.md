# An independent check of agents, rounds and group commit

The farm had gained one agent for each machine, leases, planning in threads, a search with rounds, group commit of blobs and new rules for replacing stores.
An independent check recorded what clients saw under faults, and held the records against [the promises](../chaos/promises.md).

`chaos/` starts only agents of one worker, and its controller never tosses a coin in each round. So all runs but the first used a variant of it, which is not in the repository.
It has agents of two workers, controllers that crash in 30% to 50% of rounds, and faults that strike as a certificate's replay starts. The load was light, on two to four cores, and no deadline was judged.

| Commit, seed | Faults | Traces | Results | Found |
|---|---|---|---|---|
| `c6bb0b73`, 200533 | 9 kills, pauses, one-way cuts, a slow disk and a power cut | 125 | 14 | nothing |
| `63b5b482`, 211758 | 13, most of them in mid-certificate; a machine that lies about rounds | 588 | 92 | the first item below |
| `2683dbf` to `244ff562`, 217288 | an upgrade with 13 open searches, then kills and a power cut | 417 | 49 | the third |
| `0e213295`, 201244 | 21, with TLS, late plans, three replaced stores, and a machine that claims every replay as a hit | 550 | 111 | the second |
| `1660e344`, 203660 | four power cuts of all stores under 24 uploaders, after empty, slow and full disks | 2,160 | 45 | nothing |

No acknowledged trace was lost, no result was wrong or grew, and no replay started after its verdict.

## What it found

1. **The check of certificates was wrong.** It took earlier rounds, and the inputs that undo them, for inputs that a result does not keep. `chaos/rounds.py` now allows what the certificate states.
   Its first form also passed a bug that the undoing had set off. Another reader saw that, and it was tightened.
2. **A history showed six conclusive replays in one batch (J9).** One was a hit by a worker that was then found faulty, so it was rightly made again, but the history did not say so. It now marks that attempt `voided`.
   A machine earns trust as a whole, but its workers are still discredited one at a time.
3. **One version of a job has two answers across an upgrade (J1).** No field that the check reads differed. That run also asked the old release's `winnow stores` by mistake, so it does not show that the stores became whole.
4. In 449 searches of planted bugs at `63b5b482` and before, with random rates and restarts, four results kept useless inputs and said that the bug came back less often without them. Fourteen searches left a batch that had missed without a verdict.

In simulated time, a trusted machine of eight workers that began to lie changed none of 20 results. One or two machines never had a build blamed, and three always did, in 18 campaigns and nights whose coordinators were killed.

## Are the tests as strict?

No changed test of the farm was found laxer. Two now expect no verdict where one machine blames a build, as J42 demands, and keep their old answer under `trust_one_machine`.
The model now needs `UNFIT=1` to show that the record of members is needed, and the suite does not check those bounds with the rule in place. Run by hand, they gave no error in 22 million states.
`LATE_CRASHES` only adds to checks that had no crashes.

## What was not checked

The deadlines of recovery, the full load, buckets, restores, `chaos.sabotage`, real agents of more than two workers, and separate machines.
