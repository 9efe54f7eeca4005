# Resets and datagrams crossed a partition in a shared network

**How it showed.** A run passed though a call that was reset at once, or UDP to a single machine, had crossed a partition on a port that is not declared.

**Found by.** An independent attempt to break [the earlier fix](tcp-crossed-a-partition-in-a-shared-network.md).

**Cause.** Neither leaves an entry in the kernel's tables of sockets.

**Fix.** The kernel counts datagrams. If that count grows during a partition while such a port is open, the run has no verdict.

For resets, Winnow listens during a partition to the kernel's announcements of freed sockets, filtered to the run's undeclared ports, and watches those listeners' queues. Neither takes any rights.

**What failed.** The same rule for resets was undone. An independent check lost 2 of 3 correct fuzz runs to it, since the run's own faults reset connections too, and many programs have an idle port. To borrow the listener or trace its calls would be exact, but Docker denies that along with namespaces.

**Still open.** A server that accepts such a call, and keeps the dead socket until after the partition, leaves neither sign. That socket looks like one that Winnow's own faults have reset. `test_a_reset_call_across_a_partition_is_noticed_though_its_server_keeps_the_socket` shows it.

**Cost.** With an undeclared TCP port, the end of a partition takes 20 ms longer. The count is the whole machine's. So on a busy one, a target with an undeclared UDP port gets no verdict under a partition in a shared network.

**Test.** `test_udp_to_one_machine_across_a_partition_in_a_shared_network_costs_the_verdict`, `test_a_brief_call_across_a_partition_in_a_shared_network_costs_the_verdict`, `test_a_call_that_is_served_and_reset_across_a_partition_in_a_shared_network_costs_the_verdict`.
