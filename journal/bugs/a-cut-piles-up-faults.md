# A cut piles up faults that were apart (open)

**How it showed.** A scenario rebooted four spines in turn, and a buggy build forgot that each had come back. The result took all four down together, under which the correct build rightly logs its forbidden line too.

**Found by.** An independent check of [the rule for a fair test](../one-rule-for-a-fair-test.md). By its cause, 8211b88c has it too.

**Cause.** That rule says nothing of how many links and switches may be down at once, and a search cuts repairs first.

**Not fixed.** A demand for that would fit `replay/demands.py`: under a user's invariant or a crash, no replay has more faults of the network in force than its recording had. It would add repairs to many true results, and that cost has not been measured.

**Test.** `test_a_result_piles_up_no_faults_that_were_apart`, which is expected to fail.
