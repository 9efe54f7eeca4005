# Hosts on a target's own data plane

## The problem

A user's OVN passed 1,201 inputs, and nothing had checked that an ACL drops a packet. Our own target traces packets with `ofproto/trace`, by 100 lines that know OVN. Routers were judged by real packets, but only if a kernel forwarded them within the probe's own system call.

## The options

Only the last was built.

| Option | Why not, or why |
|---|---|
| A namespace for each host, which the target plugs in where it likes | Winnow would not know the links between, so it could neither fail them nor say where a packet was lost |
| Open vSwitch's module in the kernel, which needs nothing new | This machine's kernel lacks it |
| Wait a fixed time for each probe | A busy machine makes any such time too short, and a blocked packet always pays all of it |
| Find the program by its packet socket | isisd and lldpd have one too, and forward nothing |
| **A chassis is a router whose `forwarder` the target names, and a probe waits until that process sleeps** | A frame wakes its reader within the sender's call. So the walk, the tunnels, the faults and the search stay as they are |

A program gives no news of its tables, so its answers are forgotten at each event. A loss is not explained by the kernel's routes, which have nothing to do with it.

## What went wrong

- The `netdev` datapath worked here, and failed in a worker's sandbox, which has no /dev/net/tun. The `dummy` one takes real interfaces too, and answers ARP for its own address.
- Open vSwitch reads the processor's counter for each batch of packets. After 20,000 such readings the timekeeper gives up, so the first fuzz run had no verdict after 252 inputs. A scenario of a few inputs stays below that, and fuzzing needs `--real-time`.
- Open vSwitch drops the packet for which it must ask for a tunnel's far end. That looks like any other passing loss, and the next check finds the way.

## What it shows

On `tree:3`, with Debian's OVN 23.03 and Geneve between three chassis:

| The ACL for port 22 | Verdict | Seconds, once each on busy cores |
|---|---|---|
| `tcp.dst == 22` | clean | 4.5 |
| `tcp.src == 22` | `isolation` | 8.1 |
| `tcp.dst >= 22` | `blackhole` | 6.9 |

Fuzzing it in real time for 150 s was clean, with 61 inputs. No failure of it has been minimized.

A forwarder that polls, as with DPDK, never sleeps, and gets no verdict. So does one that hands a packet to another process, if that sends it on. Stateful ACLs are judged only by a flow's first packet.
