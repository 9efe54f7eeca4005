# A network for each process

## The problem

All processes shared the machine's loopback, and a seccomp filter [diverted each `connect`](sitting-between-processes.md) to the proxy. Tests showed three wrong answers:
[datagrams crossed partitions](bug-a-partition-lets-datagrams-through.md), [a signal failed a `connect`](bug-a-signal-can-fail-a-diverted-connect.md), and another program could take a port and get
the controller blamed. Every call also arrived from 127.0.0.1, so three GoBGP speakers, which know their peers by address, could not peer.

## One namespace for what?

| One for each | Why not, or why |
|---|---|
| run | It protects the ports and nothing else. Not built |
| machine | A controller's call to the store beside it would pass Winnow by, and a datagram from a socket that is closed again has no owner. Faults name processes. Not built |
| **process** | Whatever reaches Winnow in that namespace is from that process. No filter, nftables or TUN device is needed |

The processes of one machine share an address. What is lost is abstract Unix sockets between them, and the first call to an undeclared port that is opened late.

Winnow has threads, so it cannot enter a user namespace. A keeper process makes sockets there and passes them out, in batches. As the namespace's owner, Winnow has every right
over those sockets, so it sends the netlink messages itself.

**Fixed ports need a second namespace.** A process that listens on `0.0.0.0:179` keeps Winnow from listening on `10.199.0.1:179` beside it. So it gets a veth, whose far end is in a namespace where
a local route gives Winnow all the other machines' addresses. One such namespace for each process keeps the caller known. Targets that use no address do not pay for it.
A router with an interface for each link would be more veths into the same far side.

## Refusing a call

The kernel accepts any call to Winnow's listener, but a standby's closed port must refuse it. The old filter looked at the real port during `connect`. These were weighed, and only the last was built:

| Option | Flaw |
|---|---|
| Open and close the listener as the real port does, by polling | A process listens, tells its peer through a file, and the peer is wrongly refused |
| Hold every SYN back until Winnow has looked | Every blocking `connect` then really blocks, so signals fail more of them than before |
| Hear of closed ports from sock_diag's broadcast | It comes from a work queue, so time can be skipped before it arrives |
| **Hold the SYN back only while the port is known to be closed** | Opening is exact. Closing is exact while time is skipped, since the timekeeper reports a closed listener before any skip. In real time it is seen within 10 ms, and a call in between is reset |

## Rights

The keeper sets `max_user_namespaces` to 0 in the run's user namespace, and a command gives up all capabilities but the one for low ports. Under root it also keeps those over files and users,
or root could no longer run a Python from another user's home. A seccomp filter against `unshare` would have needed numbers for each processor, and to refuse `clone3`.

## What broke

- A process in a child user namespace may not open `/proc/PID/fd/N` of the timekeeper, which is how it was shown `/proc/uptime`. That is now a temporary file.
- A sandbox whose user is 0, with no capabilities, cannot map itself into a new user namespace. The sandbox's user is now another.
- Two tests reached outside the run by abstract Unix sockets.
