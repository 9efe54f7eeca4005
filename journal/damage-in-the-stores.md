# One flipped bit erased blobs on all five stores

*This is about the storage of commit 4488833 and before. [It has been replaced](a-ledger-that-waits.md).*

**The problem.** NATS reads a damaged message as "not found", and mends nothing. That much was known. The first design
had each store read its own replica through its server, and write any piece that it lacked to all five again.

**How we knew that it was not enough.** In the ninth round of `python -m bench.storage.faults --seed 2 --faults flip
flip-live cold`, three acknowledged blobs were gone for good. From the logs and NATS's source:

1. A bit was flipped in one store's block. Then everything lost power.
2. On starting, NATS cut that block off at the bad checksum. It logs nothing about this.
3. That store had the latest Raft log, so it became the leader.
4. A snapshot lists the sequence numbers that the leader lacks as deleted. The two stores that were behind, which still had
   the messages, deleted them. The two that had been wiped were refilled without them.

So a replica with holes must not run for even a moment. A scrub that comes later is too late.

## Finding the holes before the server joins

| Option | |
|---|---|
| Check NATS's checksums ourselves | they are HighwayHash, for which Python has no maintained package. Our own checksums cover only the data |
| Count messages | works for the ledger, which never deletes, and is used there. Retention makes holes among blobs |
| Start cut off, check, then reload the configuration | built and dropped. NATS opens no Raft log until it has a route, so those went unchecked |
| **Start it once on its own, and see which files it cuts** | chosen. Hard links tell a cut from a removal, and an empty server supplies the route. It adds about a second to a start |

**What failed.** The first version called any cut a loss. At the next power cut, three undamaged stores declared themselves
damaged and the farm stayed down. It was on the main branch for eight minutes.
With `sync_interval: always`, NATS 2.15 syncs only the Raft
log at each write. On starting, it cuts each stream back to its last snapshot and replays the rest. So a cut in a stream is
a loss only below that snapshot. This also means that the streams on a disk that lost power can lack their last
minutes until the store has been started once, which matters to salvage.

A kill between NATS's cut and our look at it would hide the cut. The ledger's count still shows it. Among blobs it is left to
the scrub.

## Mending

Writing a piece anew leaves the bad bytes in the block, where the next crash turns them into a cut. It also mended one
message a pass when the leader lacked the message too. Now the good bytes are written over the bad ones, in place, after which
NATS's checksum fits again. That works for the ledger as well, and with all five stores damaged in different places. NATS
goes on serving the bad bytes from its cache, so the stores then restart one at a time. Damage to a message's frame cannot be
mended like that, and costs a refill of that stream.

The block that is being written is served from memory, so no read shows its damage. The launcher keeps a checksum of it.

## Where it ends

Damage in a Raft log shows only at the next start. A store with such damage, and two others wiped at the same power cut, are
three bad stores: the farm waits, and needs salvage. The fault run did this to itself by counting a store as well again as soon
as it said so. It now kills and restarts the stores whose bits it flipped before it goes on.

A damaged snapshot took 84 to 105 s to mend, since the stream had to be seen stuck twice for 30 s. A Raft log that
fails to open on starting now counts as the first time.
