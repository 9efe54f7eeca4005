# Real routers, with Winnow as the wire

## The problem

BGP daemons could run as replicas, but had no links to fail, nothing judged their forwarding, and their messages were raw bytes. The search and the farm were not to change, and did not.

## What a router is

| Option | Why not, or why |
|---|---|
| A replica, with their count fitted to the topology | A build's hash would depend on the topology, replays rotate replicas, and leaving a switch out would renumber the rest. Not built |
| A switch, in the trace | Every reader takes a message at a switch for OpenFlow. Not built |
| **A machine that is no replica, with its switch's number** | Faults of processes and selectors of messages work as they are. The price is that stories say "replica 3" |

## The wire

At first TCP ended in Winnow's own sockets, and the links carried nothing else but declared UDP. The later design, and why it replaced that one, is in [routers-on-real-links.md](routers-on-real-links.md).

## Rights

FRR asks for `CAP_SYS_ADMIN` as it starts. In the run's user namespace that would let it unmount the frozen build, or enter another router's network. So each router's network belongs to a further user
namespace, which owns nothing else, and in which every limit on new namespaces is 0.

## Judging

The existing walk takes several exits for copies, and is content if one arrives. With equal-cost paths, one bad next hop loses some flows. So a router gives the walk only its worst next hop,
and the invariants, their evidence and the fuzzer's aim needed no change. 

## Decoding BGP

| Library | CPU to import | |
|---|---|---|
| Scapy 2.8 | 0.45 s | every replay would pay that |
| dpkt 1.9.8 | 0.09 s | last released in 2022 |
| **ExaBGP 5.0** | 0.15 s | follows what a session has negotiated, such as path ids |

Decoding took 14% of the samples of Winnow's process with 64 routers.

## What it found

With FRR 8.4.4 as first configured, 6 of 8 runs failed within 40 s. The first guess was a flaw of the wire. There were two bugs of FRR:

- zebra logged "Nexthop id does not exist" and "Route install failed" after a flap. FRR's issues 14481 and 15505 report the like, and the first names the workaround that the shipped target uses.
- After zebra alone was restarted, no new connected route was announced. That also happens with one zebra and one bgpd in a plain namespace, with no Winnow and in real time.

The bugs of graceful restart that were the first aim, FRR's 8425 and GoBGP's 2596, were not tried.

## Figures

All are from one core of a heavily loaded 32-core machine, unless they say otherwise, and each is a single run for each seed.

| Fabric | Runs | Inputs | Real time | The routers' time | Violations |
|---|---|---|---|---|---|
| FRR with BFD, `leaf-spine:4` | 6 | 2,745 | 248 s | 1,724 s | 0 |
| FRR with BFD, `leaf-spine:6` | 6 | 1,319 | 261 s | 1,256 s | 0 |
| BIRD with BFD, `ring:5` | 6 | 2,836 | 122 s | 2,034 s | 0 |
| FRR without BFD, `fat-tree:64` | 1 | 59 | 101 s | 140 s | 0 |
| BIRD without BFD, `fat-tree:64` | 1 | 86 | 76 s | 106 s | 0 |
| BIRD with BFD, `fat-tree:64` | 1 | 22 | 82 s | 82 s | 0 |

64 routers leave little idle time. With an AS for each router and no policy, the routers try ever longer paths to a prefix that is gone, and one reboot can be followed by some 20,000 messages.

Without the precautions, 7 of 8 runs (seeds 31001 to 31008) failed within 12 s. [The guide](../docs/routers.md) has what a farm made of two. The flaps are the hard case: they need a
wait of 26 s between them, and a local search for another such failure had no first hit after 15 replays, when it was stopped.

## What broke

- bgpd reads `TCP_INFO`, which stopped all skipping: a link failure on 8 routers took 36.6 s. To correct its ages by the skipped time would be inexact, as they count in ticks of the kernel. So the target says that it reads none.
- The fuzzer waited a fifth of `grace` for a FLOW_MOD after each move of a host. A router cannot miss a move, so that care is off for routers.

## Two results on FRR

| Bug | What is left of the trace |
|---|---|
| Once zebra has been restarted alone, routes are missing, or new connected ones are not announced | zebra is killed and starts, and perhaps a host moves to that router |
| After a link has flapped, zebra uses a next-hop object that the kernel has removed, logs "Route install failed", and never tries again | Both uplinks of a leaf flap in turn, and then the port of a host elsewhere |

A farm of two workers on two cores made these results of the failures of seeds 31002 and 31003 on `leaf-spine:4`:

| Bug | Inputs | Replays | Time | It came back in |
|---|---|---|---|---|
| The restart | 78, cut to 2 | 26 | 4 minutes | 20 of 20 replays |
| The flaps | 51, cut to 6 with three waits, played up to 18 times | 264 | 19 minutes | 20 of 20 |

## The start

A test of orderings failed once while this was built. Its trace showed the first input at 1.08 s and the OPEN of one session at 1.12 s: a ring is correct with one session down, so the start had ended too soon.
The start now waits, for at most `grace`, until a call has crossed each link, and has lasted half a second.
Without that half second, 1 start of BIRD in 12 had two routers call each other at once and both hang up. BIRD also waits up to 3 s at times before its first UPDATE, so a session that has only greeted must last 4 s.
