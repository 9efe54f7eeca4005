# A datagram arrived from another port than it was sent from

**How it showed.** Of 2,000 datagrams from new sockets of two replicas, about one did.

**Found by.** An independent check of single runs at 8c64a323.

**Cause.** Winnow kept the port in the receiver's network for the answers to another sender, whose socket had closed.

**Fix.** It lets go of such a port. Two live sockets with one port on different machines still collide, unless the target uses its machines' addresses.

**Test.** `test_a_datagram_keeps_a_source_port_that_another_sender_has_given_up`.
