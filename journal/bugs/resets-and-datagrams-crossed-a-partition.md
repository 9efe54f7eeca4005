# Resets and datagrams crossed a partition in a shared network

**How it showed.** A run passed though a call that was reset at once, or UDP to a single machine, had crossed a partition on a port that is not declared.

**Found by.** An independent attempt to break [the earlier fix](tcp-crossed-a-partition-in-a-shared-network.md).

**Cause.** Neither leaves an entry in the kernel's tables of sockets.

**Fix.** The kernel counts both. If a count grows during a partition while such a port is open, the run has no verdict. To borrow the sockets would be exact, but Docker denies that along with namespaces.

**Cost.** The counts are the whole machine's. So on a busy one, a target with an undeclared port gets no verdict under a partition in a shared network.

**Test.** `test_a_brief_call_across_a_partition_in_a_shared_network_costs_the_verdict`, `test_udp_to_one_machine_across_a_partition_in_a_shared_network_costs_the_verdict`. The first one's clean run now has the counts held still.
