# Links that carry every frame, and routers that are judged by real packets

## The problem

Winnow followed a model of each router's main table, and its links carried only TCP and UDP between addresses of its own. Eleven detectors took the verdict away where either fell short, and each check found more that they missed.
At 984b4db8, routers passed whose loopback had too short a mask, or that had strict reverse-path filtering or a blocking IPsec policy. Correct FRR was blamed if it numbered its own links, or left them unnumbered.

## TCP, whose timers run in real time

Only the last design was built, so the others have arguments and no figures.

| Design | Why not, or why |
|---|---|
| Pass the real segments, and hold those | The sender repeats them by a timer that is not skipped. It stops after ten, so later messages are never seen. One segment holds several messages, which cannot then be ordered |
| The same, and skip no time while any is unacknowledged | A silent link, or a hold of 90 s, takes that long |
| End each connection in a socket of Winnow's, as before, with transparent addresses | Across several links Winnow's socket would have to send through the routers' kernels, and then its own timers run in real time |
| **Let the kernels shake hands. Acknowledge each segment on its first link, and send the bytes on in new segments, which Winnow repeats by the daemons' clock** | No kernel ever has unacknowledged data. A refused call, a filter on the way and a route that is missing in transit are all real. It is 300 lines, since nothing is congested |

- A receiver puts off its acknowledgement for 40 ms of real time. It does not if it gets a segment twice, so the last of each burst is sent twice.
- With the machine's BBR, a sender paced its segments in real time, and 3 of 8 tests of long streams saw them out of order. Routers now start with Reno, and early segments are kept.
- Timestamps, selective acknowledgements and window scaling are taken out of the handshake.
- What a kernel sends into a link with no carrier never reaches Winnow, and only that kernel's timer would repeat it. Duplicate acknowledgements cannot hurry that, as Linux counts no more of them than it has segments out. So a connection between a link's own addresses is reset after a flap, as stored traces expect. Any other may take a detour. For ten seconds after a change, no time is skipped while such a one waits for that timer and has a route.
- A signed segment cannot be made without the key. Such a session passes untouched, and a violation then gives no verdict.
  Correct BIRD with a password then failed its start in 26 of 141 runs on loaded cores. We suspected the wait for sessions, but the segments showed the cause: when both routers sent their KEEPALIVE at once, each kernel put off its acknowledgement, and kept its next message back until it had the other's. The hold time was skipped within those 40 ms. Now no time is skipped while such data is unacknowledged, for up to half a second. Then 0 of 78 failed, and a run took 0.6 s where it had taken 0.3.

## The kernel's other timers

| Timer | What is done |
|---|---|
| The check for a duplicate IPv6 address | It is switched off |
| ARP's repeats | Winnow repeats an unanswered question whenever the neighbour's kernel changes, and lets questions cross a silent link |
| A neighbour's entry going stale | Winnow removes it when the carrier comes back, or the neighbour changes its MAC address |

To remove an entry was not enough. Correct BIRD was blamed in 3 of 12 fuzzing runs, and in the one that we looked into, both ends of a link that had come back were still waiting to repeat a question from before. The whole of `grace` had been skipped within that second.
The entry is often there again straight after its removal, perhaps because TCP repeats a SYN on the error. So no time is skipped while a kernel is still asking at a port that has just come up. Six runs then waited 38 times, for a second at most, and none was blamed.

All namespaces of a machine share 1,024 neighbours, which the permanent entries of the old design did not count among. So the expected ones are made in advance as "externally learned", which are exempt too, and a violation has no verdict if the table has overflowed during the run.

## Probes

| Design | Why not, or why |
|---|---|
| A namespace for each host, which pings | It says that a packet was lost, but not where. The paths through n stages of equal-cost hops multiply, so no number of flows is known to cover them |
| Ask the kernel for its route (`ip route get`) | It knows rules and reverse-path filters, but no firewall, bridge or tunnel |
| **Give each router the packet, and the next router what came out** | Each step is covered by itself. Its answer is remembered until that kernel changes, and the existing walk, evidence and `hitless` work on top |

The routes still say how many next hops to look for, and explain a loss in the words that stored traces have. The probe's TTL and source port are set back at each hop, so that a loop repeats the same frame, also inside a tunnel.

A veth delivers within the sender's system call, so a probe needs no wait. Older kernels may put that work off, so a loss counts only once a frame of Winnow's own has twice gone through the same queue behind it. A probe that comes out later than that takes the verdict from the run.

An independent check found correct routers blamed that limited ICMP to 100 packets a second, since the probes used that up. To retry each loss after a rest would cost a second for every transient one, and upset the timing of the run. So it is done once, before a build is blamed. At first such a run had no verdict, though 984b4db8 had passed it.
Now the run goes on, and from then on a probe that is lost in spite of a live route is sent again after rests of up to 1.1 s in all. Our first version gave a router no more rests once one had been in vain, and a true fault behind a limit then had no verdict. Its later losses now get twice the longest rest that has been needed.
Two routers with six kinds of traffic pass in 3 s at 20 packets a second, and in 27 s at one. Packets that must be blocked got no rests at first, and an independent check found that a leak then passed at 1, 20 and 100 packets a second, where dc5f8e4b had given no verdict. They now get the same rests. The leak is then seen at all three rates, though at the lower two its run is unconfirmed, since the rests count as lag.

Two wrong answers were left, since a limit was known only once it had dropped wanted traffic and a rest of 1.1 s had cured that. One on forbidden traffic alone let the first probe through and dropped the next, which looked like a repair. One below a packet a second looked like a black hole.

| Option | Why not, or why |
|---|---|
| Rest after every loss | A correct filter drops forbidden probes at each check, so each would cost a second, and no rest is long enough for one packet an hour |
| Distrust an answer that changes with no news from the kernel | A daemon that mends a filter gives no news either |
| **Read the router's rules when it drops a probe that it could have forwarded** | It gives the period. Up to 1.1 s is waited out, and beyond that the loss proves nothing. A router with no limit pays one netlink request for each state of the network |

nftables and the old iptables are read. Rules that only log, and the chains of the router's own traffic, are left out, or most hardened routers would get no verdict.

`tc` and eBPF were at first not read. A shaper of 8 bits a second then got correct routers blamed, and one on forbidden traffic alone hid its leak.

| Option | Why not, or why |
|---|---|
| No verdict on a loss at any router that uses `tc` | Many labs shape their links, and an ACL of `tc` could never pass `isolation` |
| Read each discipline's rate | There are dozens, each with its own format |
| **Ask the queues whether they have dropped or hold a packet** | All disciplines count that alike. A shaper that the probes never reach costs nothing |

A policer, or an eBPF program at `tc`, XDP or iptables, keeps no such count, so a loss beside one proves nothing. Classic BPF has no memory, and is let be.
This machine's kernel has no `police` action, so that part was tried only by asking for `mirred` in its place. A router cannot load an eBPF program, having no rights outside its namespace, so it could only attach one that root had pinned. That has no test, and one attached by `tcx` is not seen.

On `fat-tree:64` with 24 hosts, the first check sent 37,988 probes in 4.6 s of CPU, and the one after a link failure 5,608 in 1.2 s. That is one run on a loaded machine. Before the repeated probing was paced, a fuzzing run there took 344 s where the model's took 98 s; that was not measured again.

## IPv6

The walk, the evidence and the comparison of violations all know a host by its IPv4 address. So IPv6 is a kind of traffic: the checker follows a marked IPv4 frame, and only the probe that stands for it is of IPv6. That took no change to the trace, and a host with only IPv6 is the price.

A host was first the peer address of its port, as with IPv4. Both bgpd and ospf6d then went on announcing a host that had moved, at the first such input of two runs, though the kernel's route was gone. Few real routers have such addresses, so a host now shares a /127 with its port.

## What surprised us

- A test named "correct by a rule" had `ip rule add lookup 7` with a default route in that table. Real packets showed a loop, since the rule also catches the router's own host.
- Linux 7.3 goes on using the main table after `ip rule del lookup main`, until some other rule is added. A plain namespace does the same. A model would have called that a black hole.
- FRR's ospfd exits unless its user is root, which showed only in a worker's sandbox. A user who is alone in the run's namespace is now root in each router's.
- To delete a rebooted router's veths took 186 ms on a loaded machine, and made replays inconclusive. They now go with its old namespace.

## `hitless`

An outage's time does not run while Winnow holds a message, since that may be the repair. FRR's issue 22623 needs a held OPEN, though. So the first message of a session is an exception: to hold it is no different from a neighbour that starts late.

## A host's gateway

An independent check found that a router passed which ignored its hosts' ARP requests, since Winnow read the gateway's MAC address from the kernel. Now a host asks, once for each state of the network, and sends to the first that answers.

The topology names no gateway's address, so a host asks for each that it could have been given: those of its port, and of devices that are no port, such as a bridge. To ask for every address of the router would pass a filter that drops only the questions for the true gateway.

Our first version blamed a correct router with `arp_ignore` at 2, and by the kernel's code 1 and 3 go the same way. With those a kernel answers only for an address inside its interface's subnet. A real gateway's is, but Winnow gives a port the router's id with the host as its peer.

| Option | Why |
|---|---|
| Give the port that address as a plain /32 too | Not built. A daemon that announces its connected routes would say more than stored traces have |
| Take such a router's MAC address from the kernel, as before | Not built. A hardened router with a wrong filter is just the case to catch |
| **Lift the setting for the length of one question, if the first went unanswered** | Only such routers pay, and filters still count |

Hosts of one subnet on a bridge still know each other's addresses without asking.

## Sessions at the start

A link counted as started for good once a session had crossed it. In 1 run of 6 on an overloaded machine, one had failed again when the start was judged.

The wait now looks at the sessions that are up at present. OSPF's Hello with no neighbour, its Description, and a Hello of IS-IS that says so end an adjacency. If a link has lost its session by the end of the first settle, Winnow waits for up to `grace` and settles again, within `startup`.
A session that stays away is taken to have been closed on purpose, since a link may have none. To give such a run no verdict would punish a daemon that asks its neighbour one slow question and hangs up.
