# A network for each process

## The problem

All processes shared the machine's loopback, and a seccomp filter [diverted each `connect`](sitting-between-processes.md) to the proxy. Tests showed three wrong answers:
[datagrams crossed partitions](bugs/a-partition-lets-datagrams-through.md), [a signal failed a `connect`](bugs/a-signal-can-fail-a-diverted-connect.md), and another program could take a port and get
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
| **Hold the SYN back only while the port is known to be closed** | Opening is exact. Closing is exact while time is skipped, since the timekeeper reports a closed listener before any skip. In real time it is seen within 25 ms, and a call in between is reset |

That last gap proved to be a wrong answer: a test failed once under load, and a pair of processes that never sleep shows it every time. So every SYN is now held back until Winnow has looked.
A `connect` that takes a moment is what any call between machines does, whereas no TCP resets a call to a closed port. The filter lets Winnow's copy of the SYN pass by its mark, so it never has to be taken off,
and declared ports are no longer polled. So that no call times out during a long check, the bells are answered along with the heartbeats.

## Rights

The keeper sets `max_user_namespaces` to 0 in the run's user namespace, and a command gives up all capabilities but the one for low ports. Under root it also keeps those over files and users,
or root could no longer run a Python from another user's home. A seccomp filter against `unshare` would have needed numbers for each processor, and to refuse `clone3`.

## What it costs

`python -m bench.own_cpu --only small` on one core of an idle AMD EPYC, in turns with the release. The new side holds other changes of that day too. Medians, with ranges:

| | Turns | CPU of a replay before, ms | After, ms | The whole benchmark's real time |
|---|---|---|---|---|
| Networks, with a new Python for each reaper | 5 | 735 (730 to 953) | 803 (759 to 953) | 12% more |
| The keeper forks the reapers, and the timekeeper checks a listener by one `readlink` | 7 | 798 (734 to 1,052) | 763 (715 to 917) | 1% less |

Single turns of the second row took from 11% less to 18% more real time a replay, so it shows no difference, and no gain. The keeper's own start is about 17 ms, three networks are 3 ms, and a replay takes 20 ms more that no process is charged for.
Forking took the keeper and the reapers from 80 ms to 22 ms, in which the forked reapers' own few milliseconds are not counted. The timekeeper's excess fell from about 30 ms to 7 ms, by both changes together.
Before the first row, Winnow took a new socket for each refused call to a starting replica, and so woke the keeper 24 times in a replay. A refused socket can call again.
The first guess was that the namespaces themselves would be the cost. They were the least of it.

## What broke

- A process in a child user namespace may not open `/proc/PID/fd/N` of the timekeeper, which is how it was shown `/proc/uptime`. That is now a temporary file.
- A sandbox whose user is 0, with no capabilities, cannot map itself into a new user namespace. The sandbox's user is now another.
- Two tests reached outside the run by abstract Unix sockets.
- An independent check had a correct controller's crash certified: its replicas used UDP on an undeclared port, and only TCP calls that went nowhere were noticed. Winnow now reads the kernel's "port unreachable" too.
- A wrong guess: that a blocking `connect` on loopback never fails with `EINTR`. With no Winnow and a signal every 0.2 ms, 419 of 3,000 did. Only one that does not block can be held to that.
- The sockets grow with the square of the machines. 24 machines with two fixed ports were fuzzed, and 64 ran out of 20,000 descriptors. One listener for each port number in a process's far side would mend that.
