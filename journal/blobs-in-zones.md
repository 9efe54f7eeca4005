# Blobs in zones, counted by identity

**The problem.** Copies were placed by store alone, so a farm with three stores in a zone kept some blobs only there. And a copy was counted by its store's address, so three replaced machines that came back together could acknowledge a blob that no store had.

## Placement

The rendezvous order stays, and is walked zone by zone: the first store of each zone, then the second of each. With no zones that is the old order, so no blob of an existing farm moves. Of 2,000 blobs, each of six stores gets between 900 and 1,100.

To demand three zones for an acknowledgement would stop the farm while one is lost. So it takes three stores in two zones, and repair brings the third. Two zones are not demanded if only two stores are outside the one, since the loss of two machines must never stop saving.

**A wrong guess.** Dropping spare copies was safe because all stores shared one order, and dropped only on the word of stores before them. That seemed to carry over. It does not: while stores are restarted with new zones, two of four holders can each take their own copy for the spare one, confirm the other's, and leave two.
Now a store refuses to confirm a copy from before it asks about dropping it. The last to begin is then answered by three that keep theirs, with no shared order. `test_stores_that_each_take_their_own_copy_for_the_spare_one_leave_three` guards it.

## Counting

Each answer of a blob server has its identity, and a hash of its list of the stores. A caller that sees another hash fetches the list and merges it.

| Option | Why not |
|---|---|
| Stores count for a caller with other addresses, as before | Old machines count for each other. It also needed a leave from the launcher, which rested on a clock |
| Trust the lists of the three stores that took the blob | An old machine and two stores that missed its replacement know of nothing newer |
| Trust a quorum that was heard in the last 10 s | It saves one call, and brings the clock back |
| **Hear a quorum of voters since the put began** | Chosen. A quorum saved the last list, so one of them is heard |

The others were reasoned about, and not built. With six voters the choice costs one small call after each put, and saving needs four voters' blob servers where three copies alone would do. The ledger needs four too.
With five voters there is no further call. There, the median put of 50 kB took 7.0, 8.5 and 10.9 ms, against 7.8, 7.9 and 6.1 ms at `2683dbf` (`bench.storage.held_up_repair`, on a loaded machine). That may be a cost of a millisecond or two, or noise.

Since lists now travel, a node also follows added stores by itself. That deleted the rules for stores and callers that knew too few, and the restart of every node after each change.

**What was left.** Zones [travel now](bugs/zones-did-not-travel.md). A farm of five voters [could still be fooled](bugs/old-machines-fooled-five-voters.md) by three old machines.

## Six by default

Five hosts still make a farm of five voters, so old scripts work. `--add-stores` makes the sixth a voter. A sixth that has held only blobs is not promoted unasked, since it must be restarted: `--six-voters` does it.
`tests/farm/operate/earlier_farms/` has the folders of a real farm of `2683dbf`, which a test opens and upgrades.

## The fault check on six

Most plots counted on five. Several would have passed on six without trying anything, such as one old disk that starts with two stale stores, which is no quorum of six anyway. Each now takes its roles from the quorum: two stores lag, and the rest hold the writes.
NATS no longer carries the ledger. So three frozen NATS servers must not stop work, where they used to have to, and the dead route of the ledger became a silent cut between the leader and one follower.
