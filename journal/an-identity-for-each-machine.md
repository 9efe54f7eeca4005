# An identity for each machine

**The problem.** All workers shared one password, and each said which machine it was on. [The rule](not-trusting-workers.md) that one machine makes at most two of a batch
therefore rested on the word of the very worker that it guards against. In an independent check, one process gave itself three machine names and certified a result of 0 inputs.
With the same password, 192 idle uploads took every slot on three stores, so that no trace got in while the farm called itself whole. Junk had no limit but the disk.
The only remedy was to stop every node and change every secret.

## How the farm knows a machine

| Option | |
|---|---|
| Sign each message, and keep the shared password for the bus | the least code. But a revoked machine could still log in, overhear every task with its blobs' ids, and flood the bus |
| A NATS user for each machine, in the stores' settings | adding a machine means new settings for five stores, and reloading the server that orders the ledger |
| Client certificates | they need TLS, which is optional, and a wrong clock would make them invalid |
| **A key that proves its own identity, and NATS's auth callout** | no list to distribute, and nothing to compute for each message. Chosen |

A key is an identity and a keyed hash of it. At login the store confines the connection to subjects that end in that identity, so the coordinator reads the machine off the subject.
Only revocations are listed, in the ledger. The blob server needs that list too, so its process answers the logins, and the launcher has no part in it.

Tokens had shown how such a list fails: a coordinator that restarted while the farm waited could not read it, and took the tokens in its file for good. A copy of the list on the node's own disk would fail in the
same way with an old disk. So a node that has not read the list lets nobody in. The price is that the farm's page does not open after a power cut until the ledger is back; `winnow stores` still answers.

## Keys alone did not stop the forger

With fewer than three machines at work, the rule fell back to "not the same worker", and a worker's name is free. So a forger needed only to be alone for 20 s. We considered counting the machines that the farm has ever known, less
two, but then a farm of three is still open to it. The rule now never lapses, unless the operator says that one machine is trusted. A farm of three workers' machines therefore waits while one is away.

Two more holes turned up on the way. Two names on one machine counted as two witnesses against an honest worker, which was then dropped; a machine now counts once. And the first test of a revocation
ended `not-certified` on two seeds of three: the forger had certified nothing, but its false hits had led the search astray, and it was still believed after it had been revoked. Searches now forget a revoked machine's answers,
including those that were still waiting for their check.

## Why `verify` accepted the result

It holds a certificate against the logs in the same file, and the forger had written both. A result of 0 inputs is not wrong in itself, since a controller can fail as it starts. No check of a file can do better without running the
controller, so `verify` is unchanged, and its help and SECURITY.md now say what it shows.

## Room for users

A deadline for slow uploads would not do, since the sender just opens new ones. Users' traces come through coordinators, so those have slots of their own, and one machine gets a quarter of the workers' slots.

For the disk, a number of bytes would suit neither a laptop nor a store of 10 TB. Our first idea was that a machine may have written as much as is still free. But then an honest machine is blocked by yesterday's work just when users have filled the
disk, and open jobs are meant to end in the reserve. So each write is charged as a part of the room that is left at that moment, and a machine may run up a tenth in a day. A tenth, because repair makes three copies of junk that was sent to one store.

What is left: junk is never removed, since the farm cannot tell it from a replay's log; the count is in memory; a bucket has no quota; and a machine that has not been revoked can still flood the bus.
