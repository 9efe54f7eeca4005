# A partition lets datagrams through, and the run did not say so

**How it showed.** Replicas that sent their news over UDP, to the addresses in `{peers}`, heard each other during a partition. The run gave no warning. A replay on a build that had moved from TCP to UDP counted as a fair one, though its partition did nothing.

**Found by.** An independent check of the running farm, by reading. A test then showed it.

**Cause.** Winnow diverts `connect` on TCP sockets, and nothing else. The reference did not say so for a partition.

**Fix.** Once the processes have started, Winnow looks whether one has a UDP socket on a declared port. A run with a partition then warns. If no TCP connection has been made either, the partition counts as an input that failed. So a replay on another build has no verdict, unless the recording had nothing to cut either.

**Still open.** The datagrams do get through. A controller that has heartbeats on UDP and data on TCP meets half a partition, and is blamed if it cannot live with that. A build that moves only some of its traffic to UDP, or moves it to an undeclared port, may be taken for a fix. To cut datagrams would need a stop at every `sendto`, and a second kind of proxy. To leave such partitions out, or unjudged, would hide the bugs of every controller that has Raft on TCP and only gossip on UDP.

**Test.** `tests/testbed/channels/test_datagrams.py`. There, `test_a_partition_stops_datagrams_too` is expected to fail.

**Cost.** Each run reads `/proc/net/udp` once.
