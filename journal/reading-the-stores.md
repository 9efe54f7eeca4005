# Reads that are never stale, and workers that cannot delete

*This is about the storage of commit 4488833 and before. [It has been replaced](a-ledger-that-waits.md).*

**The problem.** NATS can answer a read with old data, even at the leader, and answers "not found" for damage. A job that took
either for "no verdict yet" would run a subsequence again.

## Options

Only the last was built.

| Option | |
|---|---|
| Write a barrier, then read at the leader | never stale, but a damaged last message is simply absent |
| Every coordinator follows the whole ledger, and checks that no number is missing | safe, but each reads everyone's attempts, and a start reads all of history |
| Consumers | each is one more Raft group to guard when a store returns |
| **Write a barrier, then take the union of three replicas that hold it** | a read of a short log took 6 ms and an append 3 ms, on an idle machine |

NATS gives a direct read to any replica it likes. Forbidding the routes to carry those subjects makes each server answer for
itself, so a client with five connections can ask whom it wants. Blob reads then cross no route at all, and a store can scrub
its own replica through the ordinary protocol.

A lease needs nothing more than the log's compare-and-set: whoever takes over appends, and the old holder's next write fails.

The price is that the ledger never deletes, barriers included. In return, a replica is whole exactly when its count of
messages equals its last sequence number.

A chunk's subject holds its blob's id as well as its own hash. Sharing chunks between blobs would save little, since traces
are compressed, and deleting one blob would need a count of references.

## Permissions were not enough

Workers were first in the blobs' account, allowed only to add and read pieces. A test of that, written on a suspicion, deleted
a whole stream. The server publishes its answer to whatever reply subject a request names, with its own rights, and
`$JS.API.STREAM.DELETE.blobs3` is a subject. Workers now have an account with no JetStream, which imports just those
services, and the bus has another. A worker can still fill the disks.

## Smaller surprises

- A deleted blob could still be read from a follower, since reads take any copy with the right hash. A deletion now waits for the followers.
- Pings cannot tell that a store is cut off from the others: it answers them and delivers nothing. So each launcher sends a
  beacon to its own clients while it is in touch with a majority, and the bus moves on after 2.5 s without one.
- Closing a client sometimes hung for ever. nats-py swallows a cancellation at some points, so tasks are now cancelled until they
  end. The hang has not been seen since, but the exact point was never caught.
