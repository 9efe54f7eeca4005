# A partition lets datagrams through, and the run did not say so

**How it showed.** Replicas that sent their news over UDP, to the addresses in `{peers}`, heard each other during a partition. The run gave no warning. A replay on a build that had moved from TCP to UDP counted as a fair one, though its partition did nothing.

**Found by.** An independent check of the running farm, by reading. A test then showed it.

**Cause.** Winnow diverts `connect` on TCP sockets, and nothing else. The reference did not say so for a partition.

**Fix.** The first fix only warned. Now a partition gives each process's UDP sockets a mark, which is their type of service, and a socket filter that drops the marks of those that it is cut off from.
Winnow does that to the sockets that exist, and looks for new ones while the partition lasts. The reaper does it at each `connect`.
That needs no root and no second proxy, and a datagram keeps its sender's address.

Where Winnow may not borrow another process's socket, a run with a UDP socket on a declared port warns, and its partition counts as an input that failed. So a replay on another build has no verdict, unless the recording's partition failed too, warned of UDP or had nothing to cut. That now holds for a build that has moved only some of its traffic to UDP as well.

An independent check found two bugs in that fix. It had also stopped each `sendto` with an address, so that a signal could make the call fail with EINTR, and a sound controller got a certified crash. That part was taken out (`test_no_signal_makes_a_sendto_fail`).
And a heal found the sockets in `/proc/net/udp`, which skips a row if another program closes a socket meanwhile, so a filter could stay for good. A partition and a heal now go through the processes' own descriptors (`test_a_heal_reaches_a_socket_that_the_kernels_table_has_skipped`).

**Still open.** A datagram gets through if it is sent from a socket that is not connected, has no declared port, and has not been seen yet, as one that is made for a single datagram never is. So does one that has a type of service of its own and no declared port, and one that reaches a socket before Winnow has found that.
To find it takes one iteration of Winnow's loop, or 0.1 s if no process had used UDP before. To stop `socket` or `bind` would let signals make those fail, as they did `sendto`.
Where no socket may be borrowed, a controller that cannot live with half a partition is still blamed, with the warning.

**Test.** `tests/testbed/channels/test_datagrams.py`. Those that sent from new sockets failed until each process got [a network of its own](../a-network-for-each-process.md), which replaced all of this.

**Cost.** During a partition, a run reads `/proc/net/udp` ten times a second, or at each iteration if the controller uses UDP, which takes about 0.25 ms. A partition replaces a UDP socket's own filter and type of service.
An older trace whose failure needed datagrams to cross a partition no longer replays.
