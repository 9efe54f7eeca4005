# A power cut in the middle of catching up

*This is about the storage of commit 4488833 and before. [It has been replaced](a-ledger-that-waits.md).*

**The problem.** In seed 45 of the independent check, a group of stores never recovered. Two had old disks. A third lost power just
after a partition, and on starting said that it had dropped damaged messages, though no bit had been flipped.

**The cause**, from NATS's source. A replica that is far behind is sent its leader's snapshot. It saves that at once, and throws its own
log away. Only then does it fetch the messages, and it syncs them at the very end. Our rule for damage was "a cut below the snapshot"
([damage-in-the-stores.md](damage-in-the-stores.md)), which holds for a replica's own snapshots and not for these.

**Our first guess was probably half wrong.** We thought that the fetched messages were what was torn. The store's log shows no sign that it had
fetched any yet. It seems to have lost older messages, which its log would have mended had the snapshot not replaced that log.

## Reproducing it

`python -m bench.storage.power_cuts --seed 100` puts one store on an ext4 image, lets it miss 160 MiB, and cuts its power while it fetches
them and the kernel writes them back.

| | Taken for damaged | Sound |
|---|---|---|
| before (seeds 100 to 108; the tenth was cut short by a mount that would not let go) | 6 | 3 |
| after (seeds 100 to 119) | 0 | 20 |

The first version of that run showed stores serving with messages missing, which alarmed us. The fault was the run's: it had moved the
store to the image without a sync, so the cut also took what NATS had synced before.

But the alarm led us to ask what else an unsynced block can look like, and `tests/farm/storage/ledger/test_unfinished.py` builds four shapes:

| What the power cut left | Before |
|---|---|
| a torn block, and empty ones after it | taken for damaged; with two wiped stores, the group waits for ever |
| a block of zeros, and good ones after it | the same |
| an empty block, and good ones after it | **serves with a hole**, and nothing is logged |
| no new block, but NATS's summary that names them | **serves with a hole** |

The last two were worse than the bug that we were after. A leader with a hole makes followers delete those messages, and until the scrub
reaches the place nothing knows of it. ext4 wrote blocks back in order in all the cuts that we looked at, but nothing promises that.

## Options

| | |
|---|---|
| Forgive any cut in a replica that is behind its snapshot | one line, and it turns the first two shapes into holes |
| Cut every damaged replica back to its first fault, and let it vote | one rule for everything. But with a different bit flipped on each of five stores, all five would give up good messages, where the scrub now mends them in place |
| Sync the streams ourselves, twice a second | narrows the window and does not close it |
| **Cut back only a replica that has not reached its snapshot** | chosen. It cannot lead until it has fetched the rest in any case, and a quorum has gone on without it, so its copies are not among those that count |

Only the last was built. The blocks are set aside, not deleted, so salvage still finds them. The stamp now says up to where each stream is known
to be synced. That bounds what is read and what can be cut, and leaves a flipped bit in older data to be called damage as before.

## A second bug behind it

With that cure the test passed three times in four. In the fourth the store had every message and stayed `catching-up`. If NATS starts
with an unfinished catch-up and finds no leader for 5 s, it empties a queue and tries again. The mark that ends its start-up is in that
queue. It then votes and applies, but answers no read and takes no snapshot. A plain `kill` can bring this about too. The launcher now
restarts a server that has held its barrier for 30 s without showing it.

This may be why `farm-recovers` broke in two runs on an overloaded machine, whose logs were not kept. So may the workers that were not
counted while they rested ([bug 16](breaking-the-farm.md)). We cannot tell now.

## A third, which the cure had missed

The independent check then killed a store in a catch-up, let it restart, finish and serve, and only then cut its power
(`python -m chaos --light --seed 61 --rounds kill-a-catch-up kill-a-catch-up`). **It came back without its first 44 messages of one
stream, said nothing, became the leader, and passed the hole on to a store that was refilling.** The scrub mended both, and no trace was lost.

We had taken "it has got past its snapshot" to mean "all of that is synced". But NATS remembers in memory which blocks it must sync, so a new
server syncs only what it wrote itself. The launcher now syncs the newer blocks, and the Raft logs, before every start. To sync the whole file
system would be shorter, but would make a restart wait for whatever else shares the disk.

## Where it ends

If the very last message of a catch-up reaches the disk and an earlier block does not, the replica looks finished. A torn block then counts as
damage, which is safe. An empty one is found by counting in the ledger, and among blobs only by the scrub.

A refill that is interrupted reads all that it has fetched so far. A gap that a retention left between two blocks looks like a hole, and what
follows it is fetched again.
