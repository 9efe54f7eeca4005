# When a store that returns may vote

*This is about the storage of commit 4488833 and before. [It has been replaced](a-ledger-that-waits.md).*

**The problem.** Raft assumes that a voter remembers what it acknowledged. In experiments before this project, NATS lost
acknowledged writes in 5 of 8 aimed runs with a wiped node, and all 200 when two nodes came back with old disks. The known
cure is to commit a write through the other stores before the server starts. That needs a quorum, and after a power cut
there is none. Yet the farm has to come back from a power cut with two machines missing.

## Options for a cold start

These were reasoned about. Only the last two were built.

| Option | Why not |
|---|---|
| Start whatever has a disk | an old disk looks like a good one |
| Wait for all five | one dead machine and a power cut stop the farm |
| Wait for whoever was running last, as Galera does | the same, when two die in the power cut itself |
| Stamps, and a majority's word after 10 s | lost data: see below |
| **Stamps, and if any store is silent, a coordinator's word too** | chosen |

A store stamps its disk ten times a second, and tells the others once the stamp is synced. An old disk is then given away
by anyone who remembers a later stamp. The stamps travel in signed UDP datagrams, because they are needed when NATS is down.
The same datagrams turned out to be the way to report free space, and to ask a store why it is waiting.

## The wrong guess

The first version let three stores start if none could fault another, after 10 s for the silent ones. Coordinators could
object, but did not have to be heard. We knew the hole and thought it too narrow to matter. An independent check went
through it in its first minutes: two stores lose power, the other three take 20 s of writes, one of those is wiped, one is
restored from a copy made just as the first two died, and the last is away for 16 s while the coordinators restart with
empty folders. Three stores that agreed with each other started, and the one with all the data was overwritten when it came
back. The check reported 651 findings about traces.

No rule among the three can help, since to them this looks exactly like a power cut. So the rule now needs somebody from
outside: a coordinator that has itself seen that store serving. One that was only told of a stamp does not count. The
operator can stand in with `winnow stores --vouch`.

What is left: a coordinator that is as out of date as the three can vouch wrongly, if every better one is down. For that
case a store publishes the stamp that it resumed from. One that restarts, and remembers a later stamp of it, stays out and
keeps its disk for salvage. One that was only frozen or cut off does not pass through admission, and is overwritten.

## Three stores that never elected a leader

To keep appends from queueing behind megabytes of blobs, each account's Raft traffic had a route of its own
(`cluster_traffic: owner`). Two runs then stalled, with three healthy servers and no leader for any stream. The first
stall was blamed on reloading the servers' configuration, which was removed for it, wrongly. The second was caught alive:
two servers were sending Raft traffic on the system account and the third on the stream's own. A server uses the
stream's account only if it knows that every peer supports that, and it learns so a moment after a route opens. Two peers had
died in that moment. Raft now stays on the system account. And a store restarts its server if a stream has had no leader
for a minute or two while a quorum is in touch, in case there is another fault like it.

## Evidence

`python -m bench.storage.faults` hurts two stores at a time, leaders first, under appends, rival appends and blobs. It
checks every read against what was acknowledged. The runs are listed in [storage-under-load.md](storage-under-load.md).
