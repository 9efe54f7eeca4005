# Writes that were overruled, and NATS's slow way of undoing them

*This is about the storage of commit 4488833 and before. [It has been replaced](a-ledger-that-waits.md).*

**The problem.** In one fault run (seed 13, bug 8 of [breaking-the-farm.md](breaking-the-farm.md)), two stores came back from
a partition and logged "Expected first catchup entry to be a snapshot" for 70 s, while `winnow stores` called them whole. Two
other stores were then cut off, and the farm stood still until they returned. Restarting the two did nothing.

**The cause.** The two were the ledger's old leader and the follower that had been cut off with it. A NATS leader goes on
taking writes for 10 to 20 s without a quorum. Nobody is told that they are saved, so no promise is at stake, but they are
in both logs. On its return, a follower finds that its last entry differs from the new leader's, deletes *that one entry*,
and asks again. The rest of the leader's answer is still arriving, and sets off more requests, which cancel each other (that
is the warning). The follower then sits out a timeout of 2 s. We read this in the source of August 2026, which is a little
older than the 2.15.1 that we run, and then watched 2.15.1 do it:

| Two stores with 200 overruled entries | Undone |
|---|---|
| in 10 s with no writes | 5 |
| in 10 s of 60 writes a second | 13 and 14 |

So it is no deadlock, but a walk of several minutes. The log survives a restart, and so does the walk. Meanwhile the two
vote, and acknowledge nothing. The third store did win an election, and could not commit its first entry. NATS's tracker has
other faults of catch-up; we found no report of this one.

Our first guess, from the warning, was a snapshot that the leader could not send. No snapshot is involved.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Stop a leader that has lost its routes | that takes 2 to 3 s to notice, which is still hundreds of entries. |
| Have the leader take a snapshot, which a follower adopts whole | we know of no way to ask for one but a restart. That takes down the stores that work, each in turn as it comes to lead, for the sake of those that do not |
| Fetch the replica afresh, as after damage | safe only after a write through three others, and there are none. NATS also ignores the vote of an empty log |
| Send NATS a forged Raft message that cuts the log | one wrong guess at its internals deletes committed entries on a running server |
| **Stop the server, and cut its log back to what it knows to be committed** | chosen |

## Why that loses nothing

The entries that go may include a few that were committed, unknown to this store. They are dropped only if another store, which is up
and knows of no damage, has *applied* an entry of a later term than any in this log. That entry was committed without this
store, so three others had it, and all that came before it. Every election includes one of the three. It is the proof that
admits an empty disk, but it needs no quorum now, only one store that remembers one. The rest of the log
stays, so the store's vote still counts.

The proof is there whenever it is needed. A leader takes no write until its first entry is committed, so if the new leader's
log holds more than an entry for each election, a later term has a commit. If it holds no more, NATS's own walk is that short.

The decision is made from the files, once the server is down. Between a look at the running server and its stop, it could
have caught up, and acknowledged something new.

The first version did not cut a file. It moved the whole log aside, and relied on the snapshot that NATS takes as it stops.
That passed the tests. In the first round under load, a server seems to have stopped without taking one, and the log stayed.

The second version restarted two servers that were only catching up. Their logs ended in uncommitted entries of an old term,
as a dead end does, but the new leader had just sent those. Worse, a server that is catching up may not stop when it is told
to, and the launcher waited 10 s for it. Writes stood still for 22.7 s. A log that has grown under the new leader is now
left alone, and a server gets 2 s to stop for a dead end or after an inspection.

## Two more changes

- **Whole means current.** `serving` only said that a store had once caught up. Each now notes where the others are, and must
  get there within 3 s. That takes proof, so a store that has just been cut off or frozen is not whole either. Being behind
  does not stop it from counting as `serving`: under a burst, a replica that applies late still acknowledges, and the farm
  should not refuse work for that. It does keep the others from restarting of their own accord.
- **A launcher that only restarts its server no longer waits 10 s for silent stores.** They could only tell it about its
  own stamps, and it made them.

## Evidence

`tests/farm/storage/ledger/test_dead_ends.py` makes 300 overruled entries by freezing each side in turn. Then it thaws the two and
watches their reports, or first kills two of the other three for good, or kills all five and starts three. Before the change the
first two fail. The third passed, to our surprise: the good store restarts too, and so has a fresh snapshot to send. The round `split-then-lose-two` does the same with a real partition under load.

All on one machine of 32 cores, whose load was 25 to 100. Nothing acknowledged was lost in any, and only the deadline ever broke:

| Run | Code | Losses of two | Writes stood still | The slowest job |
|---|---|---|---|---|
| seed 101: the new round four times, `split`, `lose-two` | first version | 5 | 4.1 to 13.6 s | **33.1 and 36 s** |
| seed 102: the new round five times, `isolate:store`, `lose-two` | second version | 6 | 5.5 to 22.7 s | **36 s** |
| seed 13, 11 minutes, 77 faults | second version | 2 | 4.3 and 5.5 s | 20.8 s |
| seed 102 again | last version | 6 | 5.8 to 14.5 s | 20.6 s |

A job that had already waited long for its turn did not go first after the stall. That was mended too before the last run: see
[breaking-the-farm.md](breaking-the-farm.md). Dead ends under this load were 3 to 36 entries long.

Not covered: the Raft group that holds the streams' settings. It gets one write for each try at admitting a store, so its
dead ends are a few entries long, and no write to a stream waits for it.
