# One order for every queue

**The problem.** Each coordinator takes the first few waiting failures, and claims those whose home it is. A review found that their orders differ.
Once each one's first few belong to the others, none is claimed again: 3 of 10 seeds stalled on 60 simulated workers. The simulation trusted one machine
by default, which leaves out the check of a duplicate's diagnosis, and so that whole queue.

**The cause.** A coordinator told its backlog of its own writes at once, and of the others' when it read them. The order of a queue depended on that history.

| Option | |
|---|---|
| Sort that one queue by submission and id | the review got 0 of 10 stalls. The samples and the lines of jobs that were set aside have the same flaw, and each would need a key |
| Give the backlog the records in the ledger's order only | chosen. Every queue is then a function of the ledger's version, and so is the count of jobs at work that limits it |

**What was shown.** A test compares the queues of coordinators that have read the same version. It fails on 4 of 4 seeds without the change, and passes with it.
The lasting stall itself did not come back in our own runs of the old code: no job was left open on 10 seeds with 1,000 failures of eight looks on 60 workers.
So the test guards the cause, and not the symptom.

The simulation now trusts one machine only where a test asks for that. Of its 333 cases, 14 then failed, all on farms of fewer than three machines, which say so now.
