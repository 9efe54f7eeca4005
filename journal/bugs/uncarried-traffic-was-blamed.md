# IPv6, multicast and abstract sockets were blamed on the controller

**How it showed.** A process that reaches another by one of those failed, and that was reported as its crash.

**Found by.** An independent reading of the documents at 8c64a323.

**Cause.** Each process has its own network, and only IPv4 unicast is passed between them.

**Fix.** A failure gets no verdict, by name, if one process has sent such traffic and another waits for that kind. A raw socket hears refused IPv6 calls, the kernel's counters show datagrams, and the timekeeper sees a refused call to an abstract name. To carry them was rejected: each kind would need its own doors, faults and records.

**Cost.** Each `connect` is stopped once more. Calls to an abstract socket cannot be seen if it takes datagrams, or in an untraced run. Such a socket beside another process of its machine then takes the verdict of any failure.

**What failed.** An independent attempt to break that fix had all replicas exit together, so that none was listening any more. Their sockets are now also noted once they are ready. It also lost true verdicts to a joined group, to sockets that only send, and to a process's call to its own abstract name. None of those counts now.

**Test.** `test_a_process_is_not_blamed_for_traffic_that_winnow_does_not_carry`, `test_a_socket_that_nobody_tries_to_reach_excuses_no_crash`.
