# Deleting only on proof

**The problem.** The retention and `--reclaim` deleted whatever their own ledger did not need. That took the traces of another farm in the same bucket, those of a ledger that had been lost, and blobs that were about to be named. The rule is now that a blob goes only on proof that it is this farm's, and that nobody was promised it. The options were weighed by reasoning, and only the chosen ones were built.

## Whose is an object in a bucket?

| Option | Verdict |
|---|---|
| The first farm claims the prefix, and a second is refused | No. Farms that share a prefix today must go on working, and a farm that replaces a lost one could not reach its traces |
| Each farm leaves a marker, and deletes only while it is alone | No. Earlier releases leave none, and a dead farm's marker would stop the retention for good |
| A folder for each farm | Safe, but a new farm would not find a lost one's traces without searching every folder |
| **The farm's id at the end of each name** | Chosen. One listing finds every farm's copy of a blob |

A farm that reads another's object first copies it to a name of its own. Every way of relying on a blob begins with saving or reading it, so this one place covers a restore from a ledger alone, and a submission by id.

Nothing can prove that an object without an id is wanted by no other farm, since that farm may be switched off. So those stay. The retention hides them with an empty object, and frees only what has been written since the upgrade.

## Did an earlier ledger promise it?

| Option | Verdict |
|---|---|
| Compare a copy's date with the ledger's | No. Repair and `grow` give old blobs new dates |
| Spare all that is unclaimed at the first run | Safe, but junk from before that run stays, and so it did with each new backup folder |
| **An inventory, made by the coordinators as a ledger begins** | Chosen. It is empty on a new farm, and takes eight bytes for each blob otherwise |

## Is somebody about to name it?

| Option | Verdict |
|---|---|
| A write to the ledger before each name | No. It adds a write for every replay's log |
| Move each unclaimed blob to a generation of its own, and delete only that | No. It needs room on a full disk, and disturbs blobs that are just being handed in |
| **A mark on each copy, which any save ends** | Chosen. A store checks the mark and deletes under one lock. |

A worker saves a pack again if no coordinator has taken it within an hour, so packs need no rule of their own.

## Why nothing is reclaimed from a bucket

That was built, with the mark as another name, and withdrawn. A one-server farm was put back to a snapshot of its disk. Its ledger had an inventory and no sign of the revert, so two runs took 5 of 5 traces that had been acknowledged since the snapshot.

| Option | Verdict |
|---|---|
| A new inventory whenever a coordinator starts | No proof. A snapshot of a running machine restarts nothing |
| Spare whatever looks like a trace | No proof. A bundle can be any bytes, and junk can look like a trace |
| A counter in the bucket that rises before each acknowledgement | It would be a proof, for one more request to the bucket with each write. Not built |
| **Refuse, as before** | Chosen. Junk only costs room |

## What is left

- A process that pauses for over a day between saving a log and naming it can still name one that has gone. The backup has it, and the next run puts it back.
- Blobs that an operator copies into a store's folder by hand, after the inventory, count as this ledger's.
- A copy of a whole farm, with its configuration, has the same id as the original. The two must not share a prefix.
