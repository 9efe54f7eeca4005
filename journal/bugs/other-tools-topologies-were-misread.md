# Other tools' topologies were misread in silence

**How it showed.** containerlab's own example lost its hosts. So did a GML file from NetworkX. A `dpid` with leading zeros was octal, and ports in attributes of edges were ignored.

**Found by.** An independent check of images and routers at 8c64a323.

**Cause.** The readers knew only the commonest form of each format.

**Fix.** A lab's node inherits from its group, its kind and the defaults. GML's labels name the nodes if they all differ. Ports are read from edges' attributes.

**Test.** `test_a_drawing_keeps_its_hosts_numbers_and_ports_however_it_gives_them`.

**What failed.** An independent attempt to break that fix found that a node with a `dpid`, one cable and `role: leaf` had become a host. A `dpid` now makes a switch.
