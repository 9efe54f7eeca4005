# A ledger that waits when it cannot know

## The problem

At 4488833 the stores were five NATS servers behind a launcher that tried to tell a good disk from an old one. It stamped each disk ten
times a second, spread the stamps by UDP, read NATS's block files, and cut its Raft logs. An independent check got past it in five ways.

| Case | What happened | Why it cannot now | Test, in `tests/farm/storage/ledger/` |
|---|---|---|---|
| 1. An old disk passes for new | Two stores are down, and the launchers of two more are frozen while their disks are copied. NATS goes on acknowledging, and the stamps stand still. After a restore of the copies, 3 of 197 and 32 of 167 traces were gone. Dropping the UDP did the same, and so did restoring only `jetstream/` | No disk is ever judged. A frozen launcher acknowledges nothing, and a cold start hears all five | `test_epochs.py`, both of `case_1` |
| 2. Five whole stores that differ | 55 traces were on one store, and 34 on the other four. Stores were compared by their sequence numbers | Every answer carries a digest of the whole content, and three must match | `test_copy.py`, `case_2` |
| 3. A split brain | One old disk started with two stores and a coordinator that had been down. A status went from version 6 to 4 | Three stores no longer start by themselves, whoever vouches for them | `test_epochs.py`, `case_3` |
| 4. A worker hides a blob | It published with the header `Status: 404`, which the client took for the server's answer | Workers cannot reach JetStream, and [blobs](blobs-without-consensus.md) are not in it | `test_server.py`, `case_4` |
| 5. A hole after a catch-up | Its last message reached the disk, and an earlier block did not | A catch-up is one transaction, which commits only if the digest comes out right | `test_copy.py`, `case_5` |

The first three have one root. Three stores that agree look the same after a power cut as after a rollback. No stamp can tell those apart, since the
stamp is rolled back too. Only a store that is absent could, so the farm has to wait for it.

## The options

The rules were given: a store returns only after three others have committed without it, and with no quorum all five are heard before anyone votes.
The question was where the ledger's bytes should rest. Only the last option was built. The figures against the first are from our earlier runs.

| | |
|---|---|
| NATS's own files, through its public calls | A cold start must rank logs "that verify". NATS cuts a block at a bad checksum [without a word](damage-in-the-stores.md), and shows a Raft log's term and index only once the server has a route, when it can also vote. A replica that has taken a snapshot and not its messages [reports the snapshot's index](unfinished-catch-ups.md). With compaction, a hole looks like a deletion. And only cutting a file cured [overruled entries](overruled-writes.md), which NATS undoes at one in 2 s |
| etcd | It has the calls: `HashKV`, snapshots, learners. But PyPI has only 3.5.1, from before a known inconsistency after crashes was mended, so `pip install` would no longer give a farm. A member that has lost its disk must be removed and added again, and a cold start needs `--force-new-cluster`. NATS would stay, for the bus |
| Raft or Viewstamped Replication of our own, on SQLite | Probably the shortest, and elections could take 1 s instead of 4 to 9. But elections are the part that is hardest to get right, and nobody should have to trust ours |
| **NATS orders; each store applies to an SQLite file; three that agree acknowledge** | chosen |

So NATS's stream is in memory, and its folder is emptied at every start. That sounds rash, but the rule for returning stores already
distrusts every disk, so NATS's had nothing left to give. What has been acknowledged is in three SQLite files, whose rows we can hash. "Unapplied entries"
drop out of the cold start, because nothing is acknowledged before it is applied. Each cold start founds a new NATS cluster, which is also the fence, and the cure for
any state of NATS that we do not understand: if all five are there and nothing commits for 20 s, they start a new epoch.

A read goes through the stream too, and all five work it out. That costs five queries instead of one. In return a damaged index cannot pass for
"no such entry", and a read writes nothing to any disk.

## What it costs

`python -m bench.storage.speed ledger`: 201 jobs append as fast as their pauses let them. Both commits were timed alternately on an idle machine of 32 cores, three times each.

| | 4488833 | a74b1a2 |
|---|---|---|
| Appends a second | 2,370 to 2,410 | 1,999 to 2,077 |
| An append: the median | 4 ms | 8 to 10 ms |
| The 99th percentile | 8 to 11 ms | 17 to 19 ms |
| A coordinator's core | 32 to 35% | 20% |
| A NATS server's memory | 108 to 116 MiB | 60 to 63 MiB |

An append takes twice as long: there are two more hops, and a call waits for the one before it. A replay takes seconds and needs about three appends, so we left it.

It gives up resuming by itself from a power cut with a machine missing. Restarting a third store while two are down now has the same effect.

The code did not halve. The ledger, bus and launcher are 2,800 lines where they and salvage were 4,900, but blobs add 1,300, and backups 180.

## Decisions on the way

**Overruled entries.** NATS still undoes them slowly, so there must be few. Only launchers publish, each has one message under way at most, and none publishes
unless it has heard two others within 1.5 s. `test_dead_ends.py` sends 300 writes to a leader that is cut off, as before.

**Only the first store starts epochs.** All five are needed, so it is sure to be there, and there is no election to get wrong.

**The operator's word outranks by the clock.** A counter would not do: a second word, given to stores that never heard of the first, would get the same number.

**Compaction lags by 20,000 writes.** A writer whose answer was lost repeats its append, and is told that it landed only if the append is still there.
A job's records are not all superseded by the last, since bugs are filed in the order in which their jobs changed, and a coordinator that read only the last records would
give them other ids. So only counts of replays supersede each other. The bulk is in histories anyway, and those move to blobs.

## What failed

- With the operator's word, three of five fresh servers never elected a leader. A new NATS cluster waits for as many servers as each has routes. Founders now list only each other.
  The stream starts with as many replicas as there are founders, and grows as the others come.
- The test of case 1 restarted five stores, waited until all were whole, killed two, and could not read its blob. Four had compared their lists before the fifth was back,
  and found nothing lacking. A store is now whole only if its last comparison heard every other.
- Epochs were first numbered "one more than any disk is in". Reading the code again showed a way to lose writes with a single bad disk: a start fails when one store has adopted
  epoch 5, that disk is copied and wiped, the next start is epoch 5 too, and the copy comes back. A number is now reserved on every disk before any adopts it. No run had hit this.
- A store that had returned, and had not yet joined the stream, counted as running. When two others died just then, and came back, the farm sat out the 20 s of a stall, for 33 s in all. It no longer counts.
- **`bench.storage.faults --seed 141 --rounds 40` lost one blob of 4,321.** Round 35 flipped a bit in one copy and restarted its store, which then called itself whole. Round 36 wiped the other two.
  That is three bad disks, but the run could not know: the scrub then took a week for a pass. Now a store that starts serves at once, and is whole only when it has read all its copies back. After that the scrub takes a twentieth of the time.

## The first runs

These came before [the independent check](checking-the-second-storage.md).

| Run | Commit | Faults | Acknowledged | Broken |
|---|---|---|---|---|
| `python -m chaos --seed 141 --minutes 14`, on an 8-core VM | `8caa4b3` | 89 | 9,826 traces | nothing. With two machines lost, work stood still for 13.1 and 22.2 s |
| `--light --seed 142 --stores 7`: `split-then-lose-two` three times, `destroy-the-holders`, `kill-a-catch-up` | `b2a8802` | 19 | 791 traces | nothing. The longest standstill was 13.6 s |
| `python -m bench.storage.faults --seed 141 --rounds 40` | `a74b1a2` | 40 rounds | 60,791 appends, 4,321 blobs | **one blob was lost**: [a store with a damaged copy had called itself whole](#what-failed). That is mended |
| The same, once, with that fix. Victims depend on who leads, so the rounds were not quite the same | before `b2a8802` | 40 rounds | 72,048 appends, 5,158 blobs | nothing |
| The five sabotages of the stores | before `b2a8802` | | | each was caught |

A fault is one act, on one machine or several. Every refusal that was timed came within 1 s. In the 22.2 s, two coordinators were out of reach, and each of
the check's writers was waiting for one of them.
