# In a shared network, a partition hit an invariant's command

**How it showed.** Three sound Redis servers got a certified violation, since the command that pinged them stalled.

**Found by.** An independent check of single runs at 0a0dabb9.

**Cause.** A caller that was none of the target's processes was put on the called machine.

**Fix.** A caller that Winnow has started is a command, which no fault touches. Any other unknown caller takes the verdict if a partition meets its connection.

**Test.** `test_no_partition_hits_an_invariants_command_in_a_shared_network`.
