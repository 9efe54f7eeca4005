# Links without ARP gave routers wrong verdicts

**How it showed.** A correct BIRD was blamed for a black hole once its start script had set a MAC address. A route to a far host with no gateway passed, though on a real link nobody would answer ARP for that host.

**Found by.** An independent check of the testbed at 9623d6fa.

**Cause.** A link's two ends share one MAC address and use no ARP, whose timers would run in real time.

**Fix.** The far end takes any address that the router gives its own. A run has no verdict if a router's best route to some host leads to another router with no gateway. It is no violation, since proxy ARP would make it work.

**Cost.** Routers that rely on proxy ARP get no verdict.

**A second fix.** `ip link set eth1 arp off` changed nothing on such a link, so that router passed. And after `arp on`, nobody answered a correct one. ARP is now on at the router's end, with a permanent entry for each neighbour, which Winnow makes again whenever the kernel has dropped it. A port with ARP off gives no verdict. It is no violation, since static entries would make it work.

An independent attempt to break that fix gave a router a wrong static entry, which Winnow overwrote, so it passed. A router's own entry for a neighbour now stays, and gives no verdict. 8c64a323 reported a black hole for it, whether it was right or wrong. `ip neighbour add` fails, since Winnow's entry is there first.

**Test.** `test_a_router_that_changes_its_interface_still_reaches_its_neighbour`, `test_a_router_that_switches_arp_off_does_not_pass`, the last two cases of `test_forwarding_that_the_main_table_does_not_show_gives_no_verdict`.
