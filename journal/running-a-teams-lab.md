# Running the lab that a team already has

## The problem

An independent check of 984b4db8 tried Winnow as a routing team would. Of a containerlab file only the wiring was read, no machine could run beside routers, and an image that became its daemon's user failed on a worker.

We read 45 public labs with FRR, from six repositories. Their 177 binds of `frr.conf` and of `daemons` showed what most nodes are. Hosts get their addresses from `ip` commands under `exec`. Many labs bind files from above their own folder, and remove the management network's default route.

## What a node runs

| Option | Why not, or why |
|---|---|
| The image's entry point, as one process | It is kept for every node that is not plain FRR. For FRR, `watchfrr` would undo each crash, no fault could hit one daemon, and the log would go to syslog |
| One process for each daemon, each in its own copy of the image | The daemons meet in /var/run/frr, and `exec` writes where they read. Each such folder would need a mount |
| **One process for each daemon, all in one root** | A script starts the daemon in the foreground, and gives it `frr.conf` by `vtysh`, as FRR's own does. It worked unchanged with FRR 8.4 and, in an image of Debian 13, with 10.3 and its `mgmtd` |

`exec` is a process that stays, and that faults spare. A command that ends would take along the daemons that it has started, and a process starts again at a reboot with no further rule. Containerlab only logs a command that fails. Winnow stops at the first boot, or a lab whose filter could not be installed would be judged as if it had one.

Without images, the first idea was to rewrite the paths in the commands. But a script that calls `vtysh` would then talk to the machine's own FRR. So such a node gets a root of its own, in which the machine's folders are mounted. Debian's `vtysh` asks PAM, for which a worker's sandbox has no rules, so the node brings its own.

## Other users

Only root may give a namespace a second user. `newuidmap` could, but it is set-uid, needs a range in /etc/subuid, and is out of reach in a sandbox. So a seccomp filter lets `chown`, `setuid` and their like succeed without effect if they name another user. A program that checks `getuid` afterwards sees through that, and permissions between an image's users are not tested.

## The management network

It carries only IPv4 to one machine, and Winnow answers its ARP requests. With multicast, a lab with `network 0.0.0.0/0 area 0` would find every router a neighbour there, and route round each fault. A host's packet that goes there anyway takes the verdict away.

Machines beside routers are numbered from 250. To number them after the highest switch would renumber them when a search leaves switches out. A lab's routers are never left out: without its reflector, a lab has a black hole that needs no input, and the search would prefer that.

## What came of the public labs

| Of the 45 | |
|---|---|
| Became a target | 29 |
| Became one once hosts or their addresses are added | 11. Eight have no two hosts, since they ping between loopbacks |
| Refused by name | 5: four with a vendor's system, one with a missing file |

Eleven of the 29 were checked with Debian's FRR 8.4 and no images. Four passed, among them one with VRRP behind a bridge and one with EVPN. One is an exercise that is broken on purpose, and was found so. Five stopped at a named command, since this machine's kernel has no VRFs and no bridges with VLAN filters. One, with 11 routers and LDP, had a black hole that we did not explain.

Of 30 ways to save one lab, 20 gave the same target, and one with old Macs' line ends was taken for a Compose file, which is fixed. The others were refused as no YAML, or had changed a value.

A shipped case showed a false alarm on the way: `prepare` made a router's VXLAN device, a reboot took it away, and correct FRR was blamed. `prepare` now runs at each boot.

Two more faults were Winnow's. `vtysh` wrote its history into the home folder, which Winnow took for a file that is shared with the machine. A failure then lost its verdict, and its whole run was played again in real time. A node's own files no longer count. And an independent check found a false pass: a host whose routes did not cover its addressee was taken to use its router. Only one with no gateway at all now is.

[Lossy links](lossy-links.md) and [hosts on a target's own data plane](hosts-on-a-targets-own-data-plane.md) came later.

## What fuzzing found

Runs of a minute each, on one core, on `leaf-spine:4` and `ring:4`, or on a lab. [The hour for each fabric](an-hour-of-each-fabric.md) came later.

| Fabric | Minutes | Failures |
|---|---|---|
| FRR 8.4, OSPF | 17 | 3: zebra's "assertion (dest) failed" |
| IS-IS | 21 | 1: the same abort. 1 run had no verdict |
| Unnumbered BGP | 21 | 1: a session that never comes back |
| EVPN | 20 | none |
| OSPFv3 | under 1 | 2: a loop, and a missing route that we did not explain |
| BIRD 2.0.12, OSPF | 13 | 7. In 6, "Cannot find next hop for LSA". We did not explain the rest. 1 run had no verdict |
| Three public labs on FRR 8.4 | 13 | none |
| One on FRR 10.3, with OSPF | 3 | 2: a router lacks routes after its ospfd has restarted |

Both runs with no verdict had a probe come out late, just after a link had come up. We take it that the kernel had queued it behind an ARP request that went into the dead link, which Winnow never saw. Such a router is now excused, as one with a request that was seen always was. We did not reproduce that by itself.

In the unnumbered case, `vtysh` showed that zebra knew the neighbour's address, while bgpd had "(unspec)" and stayed idle. BIRD's adjacencies came back before it had renewed its own LSA, and it computed no routes again. In FRR 10.3, `vtysh` showed that zebra had lost a connected route, when ospfd was killed just as that link came up. For OSPFv3's loop we only saw that the daemons' own routes stayed wrong with all adjacencies up. None was tried without Winnow, or looked up in its project's tracker.

Searches had one core, which they shared:

| Bug | Inputs | Time | Certified |
|---|---|---|---|
| FRR's report 22623, of graceful restart, from a scenario | 3, and no fewer | 2.5 minutes | 5 of 5 |
| zebra restarted alone, which was known | 151 to 2 | 4.6 minutes | 5 of 5 |
| OSPFv3's loop | 363 to 4 | 13 minutes | 4 of 5 |
| BIRD's next hop | 232 to 10 | 19 minutes | 5 of 5, when its time ran out |
| The unnumbered session | The fuzzer's trace never came back in 24 replays. A scenario with its last inputs went from 115 to 7 | 20 minutes | No: 3 of 6 |
| zebra's abort | 480 to 15 | 15 minutes | No: stopped |
| FRR 10.3's connected route, from a scenario | 6 to 4 | 15 minutes | No: stopped |

The last four look like races inside a daemon. They need many rounds or tries, and a certificate plays those in real time, with the whole of `grace`.

## Size

`python -m bench.routers`, on one core of a busy machine, once each:

| | Start | Then |
|---|---|---|
| BIRD, `fat-tree:64` | 10.5 s | 21 times real time |
| FRR, `fat-tree:64` | 21.9 s | 27 times |
| BIRD, `fat-tree:400,hosts=4`, with `--idle 60` | 47.5 s | 1.3 times |

A profile of fuzzing 64 routers had 39% of its time in probes, 20% in tending TCP streams that only waited for an acknowledgement, and 9% in naming BGP messages. The repeated probing was held to a tenth of the daemons' time, which is most of the real time once that is skipped. It is now a hundredth, and a waiting stream is left alone until it is due. We did not time these two apart, nor the same run before them.
