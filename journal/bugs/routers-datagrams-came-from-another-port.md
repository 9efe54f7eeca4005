# A router's datagram came from another port

**How it showed.** BIRD's RIP refused its neighbour's source port, and got a `blackhole`.

**Found by.** An independent check of images and routers at 8c64a323.

**Cause.** The socket for the way back was sought without its link, so another was made, with any free port.

**Fix.** It is sought by its link.

**Test.** `test_a_datagram_from_a_declared_port_arrives_from_that_port`.
