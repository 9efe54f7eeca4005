# A host that nobody could have heard

**The problem.** A host that moved to a late port sent its one ARP right behind the PORT_STATUS that announced the port. Faucet has no
entry for a port until it has heard of it, so the switch dropped the ARP. Faucet went on sending the host's frames to its old port, and Winnow
reported a blackhole. No controller that sets ports up one by one could have passed. An edge port that comes back up has the same flaw.

Real hosts do not rely on one frame. RFC 5227 has two announcements, 2 s apart, and QEMU sends five after a migration.

| Option | Why not |
|---|---|
| Send the ARP a fixed time after the PORT_STATUS | Any time is wrong for some controller, speed or load. And a paused controller, or a held channel, outlasts it |
| Repeat it on a timer, as real hosts do | The same, only rarer. A false alarm that is rare is worse, since it looks like a race |
| Send it only once the controller is quiet | It loses the first ARP, whose race with the PORT_STATUS is a real one that controllers get wrong |
| **Send it at once, and again when a settle first finds the controller quiet and the invariants in force** | chosen |

The repeat is tied to what the controller has done, and not to a clock, so it comes at the same point in a replay. A controller may also keep
a new port shut on a timer, as a spanning tree does. So for as long as that settle sees a violation, the host speaks again every quarter of `grace`.

A move to a port that was there all along is still announced exactly once. Controllers are written against that.

`test_a_host_that_moves_to_a_late_port_is_found_there` runs this on real Faucet. Without the repeat it ends in "a frame from h3 to h1 leaves by port
2:2, where no host is".
