# Resets and datagrams crossed a partition in a shared network

**How it showed.** A run passed though a call that was reset at once, or UDP to a single machine, had crossed a partition on a port that is not declared.

**Found by.** An independent attempt to break [the earlier fix](tcp-crossed-a-partition-in-a-shared-network.md).

**Cause.** Neither leaves an entry in the kernel's tables of sockets.

**Fix.** The kernel counts datagrams. If that count grows during a partition while such a port is open, the run has no verdict.

For resets, Winnow listens during a partition to the kernel's announcements of freed sockets, filtered to the run's undeclared ports, and watches those listeners' queues. Neither takes any rights.

**What failed.** The same rule for resets was undone. An independent check lost 2 of 3 correct fuzz runs to it, since the run's own faults reset connections too, and many programs have an idle port. To borrow the listener or trace its calls would be exact, but Docker denies that along with namespaces.

**Replaced.** A server that accepted such a call, and kept the dead socket until after the partition, left neither sign. [One rule](../no-verdict-unless-like-real-machines.md#shared-networks) has since taken the place of these detectors.

**Cost.** With an undeclared TCP port, the end of a partition takes 20 ms longer. The count is the whole machine's. So on a busy one, a target with an undeclared UDP port gets no verdict under a partition in a shared network.

**Test.** `test_udp_to_one_machine_across_a_partition_in_a_shared_network_costs_the_verdict`, `test_a_brief_call_across_a_partition_in_a_shared_network_costs_the_verdict`, `test_a_call_that_is_served_and_reset_across_a_partition_in_a_shared_network_costs_the_verdict`.
