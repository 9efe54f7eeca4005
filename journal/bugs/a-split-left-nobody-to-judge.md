# In a split made of partitions between pairs, the target's own invariants looked at nobody

**How it showed.** Replica 0 was cut off from each of its two peers, and replica 2 then corrupted its state. The run passed with no warning, though it failed if replica 0 was cut off as a whole.

**Found by.** An independent check of the clients.

**Cause.** Both ends of a partition between a pair were left out of the check, since either may be the one that cannot hear the leader. In a split, that is everybody. The invariant still counted as checked, because a majority was healthy.

**Fix.** A replica is judged if the partitions split the replicas in two, leave it among a majority, and separate it from nobody on its own side. If any pair across the split can still talk, on any channel, in one direction or through another machine, it is no split, since a sound leader may then be on either side. A machine links nobody if it is down, or if it has no port and has called none.
The first forms of this fix missed the direction and the other machines, and so blamed a sound controller, as another independent check found.
An invariant with nobody left to look at is not checked, and is listed as having judged nothing.

**Test.** `test_in_a_split_between_pairs_the_majoritys_side_is_judged`, `test_the_states_of_that_side_are_compared` and `test_an_invariant_with_nobody_to_look_at_has_judged_nothing` in `tests/testbed/test_declared.py`.
