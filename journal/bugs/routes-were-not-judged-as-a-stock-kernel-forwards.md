# Routes were not judged as a stock kernel forwards by them

**How it showed.** A next hop over a failed link, or into the loopback, passed beside a good one. Routes that named only a next-hop object got a `blackhole`.

**Found by.** An independent check of images and routers at 8c64a323.

**Cause.** Winnow's own setting on the interfaces marked the first kind dead, the second was dropped as no port, and the third was not looked up.

**Fix.** A hop counts while its interface is up, unless the router itself has set `net.ipv4.conf.all.ignore_routes_with_linkdown`. One that is no port discards. Objects and their groups are looked up.

**Test.** Three tests with "next_hop" in their names, in `tests/testbed/routers/test_kernels.py`.
