# Beginning on one server

## The problem

`winnow up` listened only on loopback, with no TLS. A team with one server had to run `configure` with its name nine times over, start nine nodes by hand, and make a token for workers. `winnow stores` then told it that the loss of a zone would be survived.

`--add-stores` and `--remove-store` already worked, but only for stores that hold blobs. Voters could be replaced, in six manual steps each, and `winnow up` then tried to start the moved store on the old machine. Coordinators could not be added at all.

## The options

| | For | Against |
|---|---|---|
| One voter, with a quorum that grows | A sixth of the disk's writes, and a third of its room | New quorum rules for one to five voters, and for each step between them. Every argument for the ledger rests on four of six |
| The ledger in the bucket | The server's disk could be lost | A second storage, and an export to leave it |
| **Six stores on the one server, which move out** | Growth is the replacement that is already tested. A flipped bit is repaired from another copy | Three copies on one disk, and about 0.3 of a core when idle |

`grow` only puts the existing steps in order. It erases the old store once every store is whole with the newcomer among them, and no blob that the ledger names is missing. It keeps a store that has a ledger set aside. It declares the old machine erased, since it has deleted its disk and replaced its `store.json`. It cannot know of snapshots, and says so.

A machine that joined was given the stores' addresses from the coordinator's file. After five moves with no restart, five of the six were wrong. It now gets the stores' own record.

`tests/farm/operate/test_growth.py` makes five moves under uploads, one of them interrupted, adds a coordinator, kills the first server and reads everything back. That took 74 s on three cores. Its machines are loopback addresses.

## Not done

- Nothing starts the farm after a reboot, and nothing backs it up by itself.
- Growth with a bucket, and on separate machines, was not run.
- `trust_one_machine` stays on after the growth, until the operator edits `coordinator.json`.
