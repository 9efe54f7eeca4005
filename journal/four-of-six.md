# Four of six, under a leader of our own

## The problem

With three acknowledgements of five, two quorums share one store. If that one was [reverted by a few seconds](bugs/a-reverted-store-could-vote.md), writes were lost.
And since a pause looks like a revert, [a third fault stopped a farm](bugs/three-stores-wait-after-a-third-fault.md) that had lost two stores, for as long as they stayed away. Four of six share two.

## The options

**Keep JetStream, and only count four receipts.** This was the plan, and it is wrong. JetStream has five replicas at most, and agrees by three. Say that A, B, C and D have acknowledged a write, and D is reverted.
D, E and F can then commit a rival at the same place, and apply it. Nobody acknowledges the rival, but three disks now have each. The next epoch cannot choose, since it sees just the same if the rival
was the acknowledged one, and C was reverted. The model loses a write so (`WITHOUT_HOLDING`). By the same reasoning, any log that syncs a batch on its leader's word alone has this flaw if the leader is the one reverted.

**Keep JetStream, and have four stores echo each message before any applies it.** That is safe. But JetStream's every decision is then voted on again, and we keep its elections, its lost routes, and a restart of the whole bus with each epoch. It was not built.

**Give each epoch a leader.** The start of an epoch already was a change of view: fence a quorum, take the best copy. Only the steady state was missing. The leader has a quorum hold a batch in memory, and then has it applied.
The two rounds overlap from one batch to the next. We took this. NATS is now only the bus, and keeps running through changes of leader. The design over JetStream is in commit `2683dbf`.

The rule for starting an epoch turned out the same for five and six: absent stores, plus those in doubt but two at most, are fewer than the quorum. It replaced three rules.

## What it costs

Three runs of each, in turns, on one machine of 32 cores whose host was busy at times. The second run of the new code and the third of the old waited longest for the host. All stores shared one disk, and there was no real network.
The first two rows are `bench.storage.speed ledger` for 6 s, whose clients pause between appends, so they show no ceiling.

| | JetStream, 3 of 5 | Leader, 3 of 5 | Leader, 4 of 6 |
|---|---|---|---|
| 201 jobs: appends a second | 1,503; 1,598; 1,176 | 1,547; 1,110; 1,399 | 1,525; 1,356; 1,430 |
| Their median, ms | 25; 20; 50 | 25; 57; 32 | 25; 34; 28 |
| 500 lone appends: median, ms | 7.2; 7.3; 10.3 | 7.7; 9.1; 6.0 | 7.7; 15.4; 6.8 |
| 100 writers of 9 kB for 3 s, MB/s | 15; 18; 22 | 25; 20; 30 | 26; 14; 27 |
| From freezing the leader to the next write, s | 5.1; 4.3; 4.6 | 3.2; 3.1; 4.7 | 3.1; 3.2; 3.2 |

In the two quiet runs the fourth acknowledgement cost a lone append 0 and 0.8 ms, and up to 9% of the bytes. In the disturbed one it cost 6 ms. It is one more sync for each batch.
The leader by itself costs nothing that we could measure here, and is replaced about a second sooner. On a real network a lone append takes two round trips from the leader to the fourth nearest store, and the leader sends each byte five times.

A lone append costs the six stores 18 to 30 ms of CPU in all, for eleven HTTP exchanges and six syncs. That is far above what the hardware needs, but the ledger is the last of the farm's limits.
Idle, the launchers take 0.27 cores for five and 0.41 for six, against 0.24 before, and NATS 0.06 and 0.13 against 0.14. With uvloop a lone append took 9.9, 8.1 and 9.9 ms against 12.7, 9.4 and 8.6, so we left that out.

## The rules about clocks

We expected to delete `witnesses.py`, and could not. One revert needs no clock on six voters. But the promise is two bad disks, and a long revert has counted as one of them. Without the witnesses, two
VMs that are reverted together, as a zone's hypervisor might do, make a quorum with two laggards. Five voters have nothing else at all.

So a pause of over 3 s still puts a store in doubt. The price is that four stores wait for a fifth if two of them were paused at once. The other choice would lose writes, and this one only time.

These did go: the restart of the whole launcher after a pause, leaving when among strangers, leaving when misled, the case of three founders, and the passing on of messages round a lost route.

## What we had not foreseen

- **Being sure must outlast a fence.** It used to end with the store's NATS server. With an epoch for each change of leader, a second loss in the midst of one would have left all four in doubt.
- **A leader that can call but cannot be called** would have stayed confirmed for ever, with no client able to reach it. Stores now count as in touch only if their own calls are answered.
- **We first took a store for sure only if two others were in touch with it.** An independent check stalled a quorum with one cut link, and with two stores that had never met. Any three that are linked will do.
- **A lost leader may have synced a batch alone.** It would have had to set its ledger aside and fetch all of it. So the next leader first commits the batch that the others held.
- **Every answer waits for the leader's disk,** so a leader whose disk is much slower than the others' hands over.

## The model

`epochs.pml` now has the count of voters, reverts of any length that nobody notices, the operator's word, a replacement whose old machine runs on, and the step from five to six.
With each store taking each step of an epoch by itself, six stores did not finish in 200 s. A fenced store does nothing else, so each step is now taken on all at once. That took one check from 7.0 million states to 0.26 million.
It also hid why the fence has a token: with that rule taken out, nothing broke. `SLOW_FENCES` puts that case back.

The suite checks one try to start an epoch. These wider bounds were checked once, and lost nothing:

| Bounds | Million states |
|---|---|
| `VOTERS=6 WRITES=1 BAD_DISKS=2 TRIES=1`, with any number of crashes | 5.7 |
| `VOTERS=6 WRITES=1 REVERTS=1 TRIES=2 CRASHES=0` | 14.1 |
| `VOTERS=6 WRITES=1 REVERTS=1 TRIES=1 CRASHES=1` | 6.5 |
| `VOTERS=6 WRITES=1 REVERTS=1 TRIES=1 WORDS=1 CRASHES=0` | 0.9 |
| `VOTERS=6 WRITES=2 REVERTS=1 SLOW_RETURNS=1`, with any number of crashes | 1.8 |
| `VOTERS=5 WRITES=1 TRIES=3 CRASHES=0` | 5.1 |
| `VOTERS=5 GROWTH=1 WRITES=1 BAD_DISKS=1 TRIES=2 CRASHES=0` | 20.6 |
| `VOTERS=5 REPLACEMENT=1 WRITES=1 BAD_DISKS=2 TRIES=2 CRASHES=0` | 25.6 |
| `VOTERS=6 REPLACEMENT=1 WRITES=1 BAD_DISKS=1 TRIES=2 CRASHES=0` | 25.1 |

The last of them [at first lost a write](an-identity-for-each-store.md#what-the-model-found). The model also shows where the promise ends: an unnoticed revert beside one bad disk can lose a write, if two more stores lag and the last two are absent.
Two tries with two bad disks were not checked to the end on six stores. The model leaves out the heartbeats, the choice of a leader, the carrying over of an unfinished batch, and the blobs.

The code itself went through 76 random rounds of lost zones, wipes, reverts, power cuts and cuts between pairs, with six voters in one process. None of 2,272 acknowledged writes was lost, and writes resumed within 5.8 s.
