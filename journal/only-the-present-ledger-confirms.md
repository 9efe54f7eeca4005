# A token works only while the present ledger confirms it

**Problem.** Two known bugs had one cause, a credential that was believed on old evidence. A cut-off coordinator showed the nodes' state to [a revoked token](bugs/a-revoked-token-saw-the-nodes-state.md), and a restore after the loss of every ledger [undid revocations](bugs/a-restore-went-on-without-the-revocations.md). An independent check at 984b4db8 also found that nothing minded a certificate's expiry.

## At a coordinator

Every request needs a list of tokens that is at most 3 s old. The list of paths for which any age would do is gone. The question was how operators then see an outage.

| Option | Outcome |
|---|---|
| Trust an old list while the stores say that they have no quorum | Built earlier, and undone: it showed nothing with four stores gone |
| A second, local port with the whole state | Not built. It adds a port to every configuration, and neither a remote Prometheus nor a browser reaches it |
| `/metrics` gives the stores' state to any token during an outage | Built first, and dropped: a revoked or made-up token got 200, against promises X1 and X2 |
| **`/health?as_metrics=true`, with no token** | Chosen. The refusal of `/health` already named the absent stores. It also works at a coordinator that has never read the ledger, which showed nothing before |

The cost is that the list of workers and the queue cannot be seen without a quorum. No job moves then anyway.

## At a restore

| Option | Outcome |
|---|---|
| Void every token and key at each restore, and print one new token | Not built. Putting back lost blobs is a routine restore, and it would shut out every worker until each machine had a new key |
| **Take the credentials from the farm's ledger, never from the backup** | Chosen |

Tokens that only the backup has are revoked, and all the farm's later ones stay, where only operators' did before. So a rotation no longer has to be written to the ledger for the sake of backups, and that code is gone. The code that fetches the farm's ledger had to stay, as `credentials.py`.

The tokens and keys of the configuration are in no ledger until they are revoked. So a backup notes a hash of the farm's secrets. If the farm still has those, and its ledger has no append in common with the backup or is on too few stores to meet every quorum, the restore is refused until the secrets are rotated. That also ends the sign-ins, and puts a new operator's token in `coordinator.json`.

An independent check then rotated the secrets between the backup and the revocation, and the revoked token came back. Secrets must be newer than the loss, and not only than the backup. So a backup also notes its farm's id, and a refused restore notes the secrets that it has doubted.

**What it does not cover.** A backup of 984b4db8 has no such hash, and that of another farm has a different one. Tokens made by command are void then too, but those of the configuration work, as they do on any farm that starts on empty disks. A cut-off store still trusts a machine's key for 30 s, so that workers outlast an election.

## When the ledger is lost

That left a wrong answer: on a farm whose ledgers were all lost, a revoked token of the configuration worked again.

| Option | Outcome |
|---|---|
| The configuration's tokens work only on the ledger that first saw them | Not built. Something outside the ledger must remember which that was, and it would shut out every worker of a farm on which nothing was revoked |
| Keep the revocations in a blob too | Not built. A store's blobs and its ledger are on one disk |
| **Each coordinator keeps the revocations that it has read in a file, and writes back those that the ledger lacks** | Chosen |

A revocation is for good, and their order does not matter, so to add one again is always right, and no rule of the quorum changes. The coordinator that takes a revocation syncs its file before it answers, unless its disk takes over a second. The same rule covers `--go-on`, and a backup of 984b4db8.

[A later fix](bugs/a-revocation-was-lost-with-every-disk.md) narrowed what follows.

**What was left.** If the coordinators' folders are lost too, the farm has just the bytes of a new one, and nothing can tell. And the stores, or a coordinator with a new disk, know of a lost revocation only once one that remembers has started. `restore` still insists on new secrets, since it cannot see the coordinators' disks.
`test_a_revoked_token_and_key_stay_revoked_though_every_store_has_lost_its_disk` runs it on a real farm.

## Certificates

The farm's authority outlasts the certificates that it issues, so renewing issues new ones from it, and old and new nodes trust each other during a rolling restart. The warnings go by what each store presents in a handshake, and not by the files, so a store that was never restarted is noticed. `test_a_farm_is_renewed_as_it_runs_and_after_an_expiry_and_keeps_its_tokens` saves a trace while each node is down, and then starts the farm on expired certificates and renews those.
