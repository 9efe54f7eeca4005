# TCP crossed a partition in a shared network

**How it showed.** Replicas that talk over a port which is not declared were never cut off, and the run passed.

**Found by.** An independent check of faults and networks at 8c64a323.

**Cause.** Only UDP was watched for during a partition.

**Fix.** Such a connection across a partition takes the verdict too. A brief one is found in TIME_WAIT, unless it was reset. A datagram leaves no sign, so undeclared UDP ports on two machines are enough.

**Test.** `test_tcp_that_crosses_a_partition_in_a_shared_network_costs_the_verdict`, `test_a_brief_call_across_a_partition_in_a_shared_network_costs_the_verdict`.

**What failed.** To read the kernel's whole table of connections twice in each look froze runs on a busy machine. The looks now take a tenth of the time at most.
