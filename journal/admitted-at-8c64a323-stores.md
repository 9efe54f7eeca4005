# What 8c64a323 admitted about the stores, machines and tokens

An independent reading of that release's documents and history listed these. Each has its end here.

## Faults that the documents admitted

| What | End | Where |
|---|---|---|
| On five voters, old machines counted as copies of a blob | Fixed | [Entry](bugs/old-machines-fooled-five-voters.md) |
| Each node placed blobs by the zones in its own file | Fixed | [One record of the members](one-record-of-the-members.md) |
| A blob's only holder held up repair if it trickled | Fixed | [Entry](bugs/a-trickling-holder-held-up-repair.md) |
| With a bucket, a trace is only as safe as the bucket | Not a bug. The operator asks for just that with `--bucket`, and S3 has no call that tells whether a write was synced. By default the stores sync three copies | [Blobs](../docs/operations.md#in-an-s3-bucket) |
| `--go-on` can lose the last writes, and `restore --replace` drops what came after the backup | Not a bug. Each is an order to do that. Without it the farm waits, or the restore is refused | `test_no_older_disk_overrides_the_word_and_what_it_held_is_preserved` |
| A trace's only build could lie in a cache | Fixed | [Entry](bugs/a-build-lay-only-in-a-cache.md) |
| `winnow up` served everyone with no sandbox | Fixed | [Entry](bugs/a-farm-with-no-sandbox-served-everyone.md) |
| TLS was off by default, and could not be turned on | Fixed | [Entry](bugs/passwords-crossed-the-network-in-the-clear.md) |
| Workers run every team's controllers and read any blob whose id they know, and the webhook gets all teams' news | Not a bug. Machines, pools' tokens and the webhook are the operator's, who sees all work anyway. No team's admin can add one | [Teams](../docs/sharing.md#teams) |
| A finding could hold a machine's own program | Fixed | [Entry](bugs/a-finding-could-bring-its-own-program.md) |
| Two machines that collude can forge a result, and one can hide what it finds | No fix is possible, since nothing tells a well forged log from a true one. One machine can neither certify a result nor pass a fix | [Not trusting workers](not-trusting-workers.md) |
| One machine's key could flood the coordinators | Fixed | [Entry](bugs/one-machine-can-flood-the-bus.md) |
| A machine's junk is never removed | Open. Each sweep that was designed would delete traces that must stay | [Entry](bugs/junk-is-never-removed.md) |
| A clean run's trace stayed for ever if its coordinator died before its check had ended | Fixed | [Entry](bugs/a-clean-runs-trace-outlived-the-retention.md) |
| A machine can pass its quota by one blob | Meant. Under an exact quota a failing trace never got in. The machine then owes the excess, up to two days' worth | [Entry](bugs/a-quota-kept-a-trace-out-for-ever.md) |
| A restore brought revoked tokens back, and a pool's revoked machine joined again | Fixed. If the ledger itself is lost, nothing holds the later revocations | [Restores](bugs/a-restore-or-a-restart-undid-a-revocation.md), [pools](bugs/a-revoked-machine-of-a-pool-joined-again.md) |
| Revoking a host missed an unused key that a fast clock had dated | Fixed | [Entry](bugs/a-fast-clock-saved-a-key-from-revocation.md) |
| A revoked token read for 30 s at a coordinator that was cut off | Fixed. It still sees the nodes' state there, which the operator needs in an outage that looks the same | [Entry](bugs/a-revoked-token-read-at-a-cut-off-coordinator.md) |
| With no quorum, signing out leaves a copy of the cookie working | No fix is possible with no ledger to write to. The page answers 503, and says just that | [Signing out](signing-out.md) |
| Writes under `shared` last, and count against no limit | Not a bug. That is all that the setting is for, and it is empty by default | [The sandbox](../docs/farm.md#the-sandbox) |
| Where namespaces are denied, runs share their build's folders and the network | No fix is possible there. A worker refuses to run unless its operator chooses that | [The sandbox](../docs/farm.md#the-sandbox) |
| A trace carries any key or `.env` file that a command names | Not a bug. It must hold all that the controller reads, or it would not replay elsewhere | [Security](../SECURITY.md) |
| That release could not be taken node by node, and refused an earlier client's `runs_per_core` | Not a bug. Both are refused by name, and all data is kept | `tests/farm/operate/test_upgrade.py` |
| The tickets and the Action have not run on GitHub, no pod was started, and the whole playbook has run only with five stores | Still not tried, for want of those services and machines | [What was checked](../docs/operations.md#what-deploy-holds) |

## Promises that had been weakened

| What | End |
|---|---|
| A rotation loses nothing; no deletion from before a restore reaches what it puts back; each role's file has only its secrets; a restart forgives no quota | [Operations](../docs/operations.md) says each again. Their tests had stayed |
| Losing the leading store stops writes for 9 s at most | Operations says it again. Writes resumed after 0.5 to 1.0 s for four killed leaders, and after 3.1 to 4.5 s for four frozen ones, on an idle farm |
| An upgrade keeps the farm working | Not restored. It [cannot be kept](why-this-upgrade-stops-the-farm.md) from that release without code for its nodes, and their bugs |
| Any id may be cut short, an archived job's too | [Restored](bugs/an-archived-job-needed-its-whole-id.md) |

## Tests that had been loosened

| What | End |
|---|---|
| `test_three_old_machines_that_come_back_together_count_as_no_copies` had moved from five stores to six | It runs on both |
| A machine that no store lists counted as no copy, on five voters | `test_a_replaced_machine_counts_as_no_copy` runs on both. It no longer covers a `host` that was edited by hand, which the manual has ruled out |
| A machine that was replaced before an upgrade lost no writes | `test_an_old_machine_does_not_start_an_epoch_without_the_last_writes`, on six, and `test_a_node_of_another_protocol_can_neither_use_the_ledger_nor_stop_it`. The old test wrote with three of five voters, which is now refused |
| The old machine of a store for blobs was judged by its log alone | `test_the_old_machine_of_a_store_that_holds_only_blobs_takes_none` makes its 50 uploads again |
| An earlier client's night, and an earlier release's store beside a restored blob | Not put back. Neither may talk to this release |
