# What four of six cannot bear

Two ways to lose an acknowledged write were taken for limits of any design. Both have since been narrowed, and [the guarantees](../docs/guarantees.md#two-losses-that-no-design-can-prevent) state what is left. This says what was tried for each.

## A short revert beside a bad disk

A, B, C and D acknowledge a write while E and F are cut off. C is reverted by under 5 s, D loses its disk, and A and B are cut off in turn. C, D, E and F then go on without the write.
They see just what they would if there had been no write, and D had restarted while two were lost. The farm promises to go on in that case. So no rule for starting an epoch can keep both promises: the writes must change.

| Option | Result |
|---|---|
| With two absent, wait unless all four are sure | Not built. Any restart, or pause of 3 s, during the loss of a zone would stop the farm until the zone is back. [That was a bug](bugs/three-stores-wait-after-a-third-fault.md) of five voters |
| Wait only if D's disk is plainly empty or damaged | Built: see [below](#an-empty-disk-counts-as-absent). An old disk still looks like a good one |
| Ask five acknowledgements. Let four suffice once each has known for 5 s which two are left out, so that a reverted C still knows it | Built as a patch, and [adopted later](#a-fifth-acknowledgement). The write survives |

The third option was measured on six voters in one process, on two loaded cores, twice each:

| From the cut to the next acknowledged write | Now | With the patch |
|---|---|---|
| one follower | 0 s | 0 s |
| two followers | 0 s | 5.6 and 5.6 s |
| the leader and a follower | 4.1 and 4.7 s | 8.7 and 10.3 s |

It passed 70 of 71 of the ledger's tests that we ran. In the other, `test_six_stores_lose_nothing_if_one_goes_back_by_two_seconds_as_two_others_are_lost` with the leader reverted, the four that were left did not go on within 30 s.
By our reading, the leader has noticed its revert and is in doubt, so one sure store alone vouches for the write. That is the very case in which the patch must wait.

So it trades a promise for that case, and its pause reaches the coordinators' leases of 8 s. It is not in the model, and was not run on a whole farm. We did not adopt it then.

Nor can any other change of the writes keep both promises. Let the cut of E and F last for as long as the design needs, so that A, B, C and D acknowledge writes alone, as R1 asks. Then take two histories:

| | Harmless | Harmful |
|---|---|---|
| At the time t | nothing is written | a write is acknowledged |
| C | runs on | is put back to t, and cannot notice it |
| D | restarts | restarts with its disk of t |
| Then | A and B are lost, and the cut heals | the same |

C, D, E and F have the same disks and memories in both, so they act alike. R17 says that they go on in the first. Only a write that took longer than any unnoticed revert, 5 s, would tell the two apart, and that would be every write while two stores are lost.
`lose_two_as_a_long_cut_heals` in `test_reverts.py` plays both. So the choice is between R17, and counting a short revert as both bad disks. Until 8211b88c the guarantees did the second.

Five voters do not have this fault, since they wait with two absent.

## A fifth acknowledgement

Saved data comes before availability, so the patch was adopted, and the farm now waits in the harmless history above. These parts differ from the patch:

| Question | Options | Choice |
|---|---|---|
| How a store learns who is left out | The patch sent the names with each order, and needed rules of review so that a reverted leader could not withdraw them on stale answers | The names are part of each batch. A store that applies a later batch has the write, so no rule is needed. The model loses a write without this (`NAMING_IN_BATCHES`) |
| When a silent store is left out | After 0.5 s, as in the patch, the pause is 5.6 s. But a cut of 2 s then makes the farm wait in the plot `revert-as-two-are-lost` | After 2.75 s, or at once if it refuses the connection. Lateness is added up, so that a slow disk which is on time between writes is left out too |
| A store that returns in the pause | The patch made its fresh batch wait too | Four stores answer it, so its return ends the pause |
| The coordinators | They fell silent 10 s after their last read, which may be 2 s before a pause of 8 s | They stay on the roll for 18 s. One that is cut off while others can read still resigns as soon as before. To serve reads in the pause would need a second version of the ledger, and a client with several calls under way |
| Stores of 8211b88c | A new protocol would stop the whole farm for the upgrade | Each new field's default means what that release did. The guarantee holds once every store is upgraded |
| Two stores that are both reverted unnoticed | To bear that, four sure stores would have to wait whenever two are lost as a cut heals | They go on, since that is the plain loss of two machines, which must cost under 30 s. `test_stores_that_took_writes_in_vain_undo_none_that_the_others_acknowledged` demands it |

We also thought of a rule with no pause: four stores with one in doubt go on only if the absent two had been voted out before. It waits whenever a store restarts just as two are lost, which is far commoner than the history above.

From the loss to the next acknowledged write, by `python -m bench.storage.pauses`, twice each on four shared cores:

| Lost | 8211b88c, killed | frozen | Now, killed | frozen |
|---|---|---|---|---|
| a follower | 0.1, 0.2 s | 0.0, 0.0 s | 0.2, 0.1 s | 0.0, 0.1 s |
| two followers | 0.1, 0.1 s | 0.0, 0.1 s | 5.6, 5.4 s | 8.0, 8.0 s |
| the leader | 1.5, 0.5 s | 3.1, 3.2 s | 1.1, 0.5 s | 3.8, 3.4 s |
| the leader and a follower | 1.0, 1.3 s | 3.3, 3.5 s | 5.9, 5.5 s | 8.2, 8.2 s |

While two are lost, a restart of a third store or a change of the leader costs 5 s more than it did.

A calm append costs about a millisecond more, which is within the noise of that machine. By `python -m bench.storage.small append`, three times each in turns:

| | 8211b88c | Now |
|---|---|---|
| One at a time: the median; the 99th percentile | 8, 7, 5 ms; 32, 20, 15 ms | 9, 7, 6 ms; 39, 28, 15 ms |
| 32 at a time: the median; appends a second | 12, 11, 9 ms; 2,224, 2,568, 3,168 | 13, 9, 10 ms; 2,192, 2,984, 2,688 |

With one store lost, every write waits for the slowest of the other five. If that one is always more than 0.25 s late, it is left out.

Two runs of `python -m chaos --light` on four cores played 16 rounds, with `revert-beside-an-old-disk` three times, and broke no check. `--light` judges no deadline, so we read the standstills from the records:

| Run | Longest standstill of any work, for each loss of two machines |
|---|---|
| Seed 11, with the cores to itself at these moments or shared with two tests | 9.0, 10.6 and 11.3 s |
| Seed 1, beside seven other tests | 7.0 to 24.9 s, seven times. 32.9 and 66 s in the new plot, which also wipes every coordinator. 45 s in `pause-stores-in-turns` |

In the last two, several stores were in doubt, and the farm waited by its older rule: a revert had taken 4.9 s and was noticed, or two stores were killed before the paused ones had started an epoch. The full load, which needs eight cores, was not run.

The model's `SHORT_REVERTS` is a revert to before the write, of a store that then knows only what it has known for 5 s. Beside one bad disk and any crashes it loses nothing, in 26.9 million states. The suite checks the 1.8 million in which the faults follow the acknowledgement, and finds a loss with any of the four rules taken out. The model does not check that answers resume; the tests on real stores do.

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

| Option | Result |
|---|---|
| Never accept `--erased` | A farm could replace two places in its life, and would then have to stop. Three machines that are gone for good could never be replaced |
| Accept it only while every other voter takes part | Gains nothing. The operator must then replace the store that is down, and its old machine is the third that knows no better |
| Let a list of members expire | Both replacements and the return can fit in a minute. A list that expired so soon would make the farm wait for its operator after every power cut, and a longer life leaves the hole open |
| A store goes by the declaration in its own file | Built. One of the five with a present `store.json` stops them all |
| An epoch that changes the voters outranks every epoch under the old list | Built, by skipping a million numbers. To rank by the list itself is unsafe: a try that failed may have left a later list on a disk, while the former voters went on |

So the five can no longer undo what the true stores have acknowledged. If all five have old files, and a coordinator has lost its folder, every byte that they can read is as it would be after that power cut. They must then act alike in both cases, and the guarantees state that.
