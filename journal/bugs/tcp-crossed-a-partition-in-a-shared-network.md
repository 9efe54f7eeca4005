# TCP crossed a partition in a shared network

**How it showed.** Replicas that talk over a port which is not declared were never cut off, and the run passed.

**Found by.** An independent check of faults and networks at 8c64a323.

**Cause.** Only UDP was watched for during a partition.

**Fix.** Such a connection across a partition takes the verdict too. One that lives for under 0.1 s can still be missed.

**Test.** `test_tcp_that_crosses_a_partition_in_a_shared_network_costs_the_verdict`.
