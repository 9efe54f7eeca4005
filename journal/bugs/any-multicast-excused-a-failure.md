# Any multicast excused a failure beside a UDP server

**How it showed.** A true crash got no verdict, since one process had sent multicast and another served UDP on another port. 8c64a323 reported it.

**Found by.** An independent attempt to break [the fix for uncarried traffic](uncarried-traffic-was-blamed.md).

**Cause.** The kernel's counters say that such a datagram was sent, but not to which port. Broadcast and UDP by IPv6 had the same flaw.

**Fix.** A packet socket in each process's network notes the ports, and only a served one takes the verdict. If that socket is denied or has overflowed, any port counts, as before.

**Cost.** One more socket for each process. To close one took 36 ms, so a thread does that.

**What failed.** An independent attempt to break that fix served the group on port 45588, which was taken for a sender's, and was blamed. A port that has been sent to now counts whatever its number.

**Test.** `test_uncarried_datagrams_to_a_served_port_in_the_ephemeral_range_are_not_blamed`, `test_a_multicast_to_a_port_that_nobody_serves_excuses_no_crash`, `test_one_multicast_to_a_served_port_is_not_lost_in_a_flood_of_others`.
