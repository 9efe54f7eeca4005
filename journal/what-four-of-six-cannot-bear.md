# What four of six cannot bear

Two ways to lose an acknowledged write are still open. This says what was tried for each.

## A short revert beside a bad disk

A, B, C and D acknowledge a write while E and F are cut off. C is reverted by under 5 s, D loses its disk, and A and B are cut off in turn. C, D, E and F then go on without the write.
They see just what they would if there had been no write, and D had restarted while two were lost. The farm promises to go on in that case. So no rule for starting an epoch can keep both promises: the writes must change.

| Option | Result |
|---|---|
| With two absent, wait unless all four are sure | Not built. Any restart, or pause of 3 s, during the loss of a zone would stop the farm until the zone is back. [That was a bug](bugs/three-stores-wait-after-a-third-fault.md) of five voters |
| Wait only if D's disk is plainly empty or damaged | Not built. An old disk looks like a good one |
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
Five voters do not have this fault, since they wait with two absent.

## Old machines that were declared erased

Say that five voters are replaced in turn, and their old machines are declared erased. If they start again with their disks and files, beside a coordinator of that time, they see just what they would after a power cut with one store gone.
They call only each other, so nothing that the present farm has done can reach them. They must go on in the one case, and so they do in the other. What they acknowledge is not on the present farm.

Only two things could prevent it. One is never to accept `--erased`, which allows a farm two replaced places in its life. The other is to let a list of members expire, so that a farm waits for its operator after any long outage, and trusts its clocks.
We keep the operator's word, and the guarantees state it.
