# Links without ARP gave routers wrong verdicts

**How it showed.** A correct BIRD was blamed for a black hole once its start script had set a MAC address. A route to a far host with no gateway passed, though on a real link nobody would answer ARP for that host.

**Found by.** An independent check of the testbed at 9623d6fa.

**Cause.** A link's two ends share one MAC address and use no ARP, whose timers would run in real time.

**Fix.** The far end takes any address that the router gives its own. A run has no verdict if a router's best route to some host leads to another router with no gateway. It is no violation, since proxy ARP would make it work.

**Cost.** Routers that rely on proxy ARP get no verdict.

**Still open.** `ip link set eth1 arp off` changes nothing on such a link, so the kernel gives no sign of it, and the router passes: `test_a_router_that_switches_arp_off_does_not_pass`. ARP could stay on with a permanent entry for each neighbour, but the kernel drops those when a router shuts its interface. There was no time to try that.

**Test.** `test_a_router_that_sets_its_own_mac_address_still_reaches_its_neighbour`, the case "no gateway" of `test_forwarding_that_the_main_table_does_not_show_gives_no_verdict`.
