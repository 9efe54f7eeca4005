# Removing a store

## The problem

An operator could add and replace stores, but never take one out. A dead store that held only blobs kept every other store from being whole for good, since it might have had a blob's only copy.

## The options

| Option | Outcome |
|---|---|
| Enter the removal at once, and let the store hand its blobs over like a replaced machine | Not built. It is the least code, but the farm would have two copies of many traces until the handover ended, and nothing could refuse a removal for which the others lack the room |
| Put "leaving" in the record of members, and "removed" later | Not built. The record never takes anything back, so a removal that ran out of room would leave the store useless for good |
| Tell only that store that it is leaving, for 10 s at a time, and enter just the removal | Chosen. The others hear of it from its listings, and an interrupted command undoes itself |

The leaving store refuses uploads, and refuses to confirm its copies, so no other store drops a spare copy on its word. It deletes nothing.
An upload that it had accepted before may land after the last listing. That blob has two other copies, repair makes the third, and the guide says to erase the disk only once `winnow stores` exits with 0.

A silent store cannot be drained, and waiting for it adds no copy. So it is removed if the stores that answer have every blob that the ledger names.

Voters cannot be removed. Six are needed to go on with any two lost, and the list of voters is the start of the list of stores.

Nothing was measured on large disks. The tests are in `tests/farm/operate/test_store_removal.py`.
