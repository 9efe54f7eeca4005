# What four of six cannot bear

Two ways to lose an acknowledged write are limits of any design, and [the guarantees](../docs/guarantees.md#two-losses-that-no-design-can-prevent) state them. This says what was tried for each.

## A short revert beside a bad disk

A, B, C and D acknowledge a write while E and F are cut off. C is reverted by under 5 s, D loses its disk, and A and B are cut off in turn. C, D, E and F then go on without the write.
They see just what they would if there had been no write, and D had restarted while two were lost. The farm promises to go on in that case. So no rule for starting an epoch can keep both promises: the writes must change.

| Option | Result |
|---|---|
| With two absent, wait unless all four are sure | Not built. Any restart, or pause of 3 s, during the loss of a zone would stop the farm until the zone is back. [That was a bug](bugs/three-stores-wait-after-a-third-fault.md) of five voters |
| Wait only if D's disk is plainly empty or damaged | Built: see [below](#an-empty-disk-counts-as-absent). An old disk still looks like a good one |
| Ask five acknowledgements. Let four suffice once each has known for 5 s which two are left out, so that a reverted C still knows it | Built, as `bench/alternatives/a-fifth-acknowledgement.patch`. The write survives |

The third option was measured on six voters in one process, on two loaded cores, twice each:

| From the cut to the next acknowledged write | Now | With the patch |
|---|---|---|
| one follower | 0 s | 0 s |
| two followers | 0 s | 5.6 and 5.6 s |
| the leader and a follower | 4.1 and 4.7 s | 8.7 and 10.3 s |

It passed 70 of 71 of the ledger's tests that we ran. In the other, `test_six_stores_lose_nothing_if_one_goes_back_by_two_seconds_as_two_others_are_lost` with the leader reverted, the four that were left did not go on within 30 s.
By our reading, the leader has noticed its revert and is in doubt, so one sure store alone vouches for the write. That is the very case in which the patch must wait.

So it trades a promise for that case, and its pause reaches the coordinators' leases of 8 s. It is not in the model, and was not run on a whole farm. We have not adopted it.

Nor can any other change of the writes keep both promises. Let the cut of E and F last for as long as the design needs, so that A, B, C and D acknowledge writes alone, as R1 asks. Then take two histories:

| | Harmless | Harmful |
|---|---|---|
| At the time t | nothing is written | a write is acknowledged |
| C | runs on | is put back to t, and cannot notice it |
| D | restarts | restarts with its disk of t |
| Then | A and B are lost, and the cut heals | the same |

C, D, E and F have the same disks and memories in both, so they act alike. R17 says that they go on in the first. Only a write that took longer than any unnoticed revert, 5 s, would tell the two apart, and that would be every write while two stores are lost.
`lose_two_as_a_long_cut_heals` in `test_reverts.py` plays both. So the choice is between R17, and counting a short revert as both bad disks. The guarantees do the second.

Five voters do not have this fault, since they wait with two absent.

## An empty disk counts as absent

The two histories above are alike only if D's disk is old. If it is empty or damaged, the four can see that it proves nothing. We had let it fill a quorum all the same.

Now at most two voters may be absent, empty or damaged when an epoch starts. The others then include two that acknowledged each write, so one unnoticed fault is borne beside any number of plain ones. This replaced the special rule for more than two plainly bad disks.

| Option | Result |
|---|---|
| Only move such a store from "in doubt" to "absent" in the old sum | Does nothing: three absent and none in doubt is still under a majority of six |
| The same, and still suspect two of the stores in doubt | After a power cut that empties two disks, all six answer and would wait for an operator. That breaks R15 within its two bad disks |
| Keep the old sum, and also allow at most two missing | Chosen. In the model, one unnoticed revert beside two empty disks loses nothing, and without the rule it loses a write |

It costs two cases in which the farm went on and now waits, both with three machines out: three running stores with an empty fourth, and five after a power cut of which two are empty.
The model's checks of replaced machines used to empty two disks at the end. They now put them back to the first epoch, since empty disks no longer show that the guard against old machines is needed.

## Whether that rule lets a farm wait less

Two waits remain: five voters with two lost, and six with two lost and two more in doubt. We tried in the model whether the new rule makes either unnecessary.

| Change | Faults | Result |
|---|---|---|
| Five voters acknowledge with three | one unnoticed revert | a write is lost. Any two sets of three machines may share only one, however votes are weighted |
| Any four of six that have ledgers go on, in doubt or not | one old disk | no loss in 126,464 states |
| The same | two empty disks | no loss in 150,044 states |
| The same | two old disks | a write is lost |

The second change would end the wait after passing faults, and would let most of `witnesses.py` go. But two stores that restart on old disks, or are reverted for long, would then undo writes beside two laggards, where today the farm waits. That trades writes for time, so both waits stay.
The checks are `WITHOUT_THE_FOURTH_OF_FIVE` and `WITHOUT_DOUBT`, with one write and one try to start an epoch.

## Old machines that were declared erased

Two voters are replaced while a third is down, which the farm allows only once an old machine has been declared erased. Both old machines run again all the same, beside that third store and two stores whose disks are from before.
These five have the very disks and files that they would have after an earlier power cut, with the sixth gone. They call no machine that knows better. R15 makes them go on in the one case, and so they do in the other, without the later writes.
The second case of `test_two_old_machines_make_no_quorum_with_two_old_disks_and_a_store_that_was_down` shows it.

We had thought that five old machines which were replaced one by one would do the same. They waited, when we tried it: each had saved the replacements before its own, and told the others.

Only two things could prevent it. One is never to accept `--erased`, which allows a farm two replaced places in its life. The other is to let a list of members expire, so that a farm waits for its operator after any long outage, and trusts its clocks.
We keep the operator's word, and the guarantees state it.
