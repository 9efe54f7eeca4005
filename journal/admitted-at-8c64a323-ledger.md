# What was admitted of the ledger at 8c64a323, and what became of it

An independent reading of the documents listed open bugs, promises that had been made weaker, and tests that had been loosened. These concern the ledger and the fault check. Test files without a folder are in `tests/farm/storage/ledger/`.

## Bugs and gaps

| Item | End | Evidence |
|---|---|---|
| On six voters, a short revert beside a bad disk loses writes if two lag and two are absent | **Open**, after an attempt. Any fix must give up R17, or make each write take 5 s while two are lost | [Why](what-four-of-six-cannot-bear.md); two expected failures in `test_reverts.py` |
| Machines that were declared erased, and run again, pass for the farm | **Open.** They cannot tell it from a power cut | [Why](what-four-of-six-cannot-bear.md#old-machines-that-were-declared-erased); an expected failure in `test_old_machines.py` |
| On five voters, a short revert loses writes | Fixed | [The bug](bugs/five-voters-lost-writes-to-a-short-revert.md) |
| Three old disks look like good ones | Beyond the promise of two. With the other holders absent, the stores see just what an earlier power cut would have left. A coordinator that has seen later writes refuses them, also after its restart | `test_a_coordinator_refuses_stores_that_have_all_gone_back_in_time`, `test_one_fault_more_than_is_promised_can_lose_a_write` |
| Four stores in a test did not resume | One cause was a bug, and is fixed. The other is a pause of the whole test, after which the stores rightly wait. The failed runs had kept no log, so neither is proved to be theirs | [The bug](bugs/four-stores-did-not-resume.md) |
| With two lost, passing faults of two more stop the farm until a fifth is back | Impossible to fix, and waiting is the safe answer | [Why](old-machines-that-return-together.md#why-a-paused-store-cannot-always-keep-its-vote); `test_four_stores_that_all_pause_after_two_were_lost_wait_for_a_fifth` |
| Five voters with two lost stop at a third fault | They now wait as soon as two are lost, which is the price of losing nothing. A sixth store brings R1 back | `test_five_voters.py`, `test_a_farm_of_five_gets_its_sixth_voter_with_no_restart_of_the_others` |
| A very late repeat of an append is told of a conflict | Fixed | [The bug](bugs/a-late-repeat-was-told-of-a-conflict.md) |
| The model leaves out heartbeats, the choice of a leader, unfinished batches and blobs | A gap in the checks, which **stays**. Random runs of the real heartbeats found one bug | The bug of the four stores, above |
| No run under faults had a checkpoint of real size, the retention of packs, teams' weights or a revoked pool | A gap in the checks, which **stays** | [What has been run](a-check-of-sick-disks.md) |
| No recent check ran the sabotages or a bucket, 600 workers, or a flood of an hour | In part | The same |

## Promises

| What had changed | End |
|---|---|
| A short revert counts as both bad disks, and no longer as one | On five voters it counts as one again (`REVERTS_OF_FIVE` in the model). On six it is the first open bug above |
| A store that was only paused or cut off may lose its vote | No fix is possible without risking writes, as above |
| An old machine that was declared erased must never run again | It is the second open bug above. Any other old machine may run |
| A store may also begin to vote at the start of an epoch, and a cold start waits for five of six | As safe. The store first takes the best copy, and any five include a sound holder of each write. The model checks that as `NEW_EPOCHS` |

## Tests

| What had been loosened | Now |
|---|---|
| The model's checks of recovery lost their writes, bad disks and revert | Back, as `AFTER_BAD_DISKS` on six voters, and `AFTER_FAILED_STARTS_OF_FIVE` with its former bounds. On six, the second had not ended after 140 s and 1.6 GB |
| The model had no revert that is noticed, and one case ran only with its rule taken out | Back, as `LONG_REVERTS`, `RETURNS_AFTER_A_REVERT` and `A_LIST_SAVED_ALONE`. Three cases again take out the witnesses, the rule for standstills and the rule for strangers. As in the former model, there is no clock, and noticing is assumed: at 2683dbf, `FINDS_OUT(s)` was just `store[s].is_reverted`, and each of the three cases made that false. All three cases show one thing: a long revert that goes unnoticed loses a write. They run under `LONG_REVERTS`, since the two that we tried with returns alone did not fail as they must. The signs themselves are left to `test_witnesses.py`, which failed for each of six rules that we took out of the code |
| `nights-add-up` took a night's word for its packed failures | The audit fetches every packed trace, and compares their number and contents with the nights' counts |
| No sabotage booked a failure twice | `a-night-books-a-failure-twice` |
| `restart-three-beside-two-slow` waited for either slow store | It waits for both, each of which may begin the epoch or return to it |
| Dead ends and reverts were tried only on voters in one process | `test_cut_processes.py` has both on real processes. With the witnesses taken out, its reverted store makes a quorum |
| Replacements were no longer tried on five voters | `test_an_old_machine_of_five_neither_stands_in_nor_starts_an_epoch`, which also takes the stores' saved lists away, as an upgrade does. The old machine of a store for blobs is judged by 50 uploads again |
| Cases that lose two stores had moved from five voters to six | `test_five_voters.py`, and cases for five in `test_reverts.py`, `test_routes.py` and `test_loss_as_an_epoch_starts.py`. Two have no such case, since they need a quorum without two stores: the operator's word across a partition, and a backup beside two silent stores |
| `results-are-certified` allows earlier rounds, their undoing and added faults | It stays, since the old form rejects true results that repeat. It allows only what the certificate states, and `tests/chaos/test_rounds.py` has eleven logs that it must reject |
