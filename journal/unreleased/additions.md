# Additions to other entries

The unreleased line added these passages to entries that still stand in the journal.

## [A controller in Java, on ZooKeeper](../a-controller-in-java.md)

**How often its bugs strike**

Each trigger broke its invariant in 10 of 10 runs with its bug on, and in 0 of 2 with it off, with idle time
skipped. The triggers spell their races out; the fuzzer has to find them. These runs were in real time, on
`leaf-spine:8`, at commit 8c96bd3, with two or three runs on each core of an 8-core VM.

| Bug | Failures with all seven on, in about 2 hours of runs | With this one alone | Replays of those whole traces that came back |
|---|---|---|---|
| `orphan-node` | 1 | found, after 852 s of one run | 2 of 4 |
| `vanished-predecessor` | 0 | **not found** in an hour; it never fired | |
| `unsent-delete` | 6 | found 3 times, after 151 to 447 s | 10 of 18 |
| `watch-gap` | 6 | found, after 437 s | 4 of 14 |
| `reborn-node` | 0 | **not found** in an hour; it fired 7 times with no lasting harm | |
| `zombie-write` | 0 | **not found** in an hour; it fired once with no lasting harm | |
| `listed-then-gone` | 0 | found, after 678 s of one run; another run of 862 s was clean | 1 of 2 |

## [Four stores did not resume after two were lost](../bugs/four-stores-did-not-resume.md)

**Twice, four stores did not resume in time**

**This is open.** Two tests of voters that share one process each timed out once, in a full run of the checks. Neither kept a log.
In the second, the disks showed that all stores were still in the first epoch, and that the one that had been cut off had got the last write after the cut healed. So the stores had met, and then nobody started an epoch.

| Guess | What was seen |
|---|---|
| A garbage collection of the test process paused all voters for over 3 s, which puts them in doubt | An independent check paused the process for 3.5 s at four moments, and for 6 s. The test passed each time, so this is not borne out |
| The machine was only slow | The read takes 6 s of its 30, on crowded cores too, and 48 of 48 runs passed |
| A store that is cut off has not yet met the leader | With six copies on two cores that were already overloaded, and 10 s allowed, five were late. Four were starting an epoch. In the fifth, the store that had been cut off knew only stores that were then lost, and all waited. That does not fit the disks above |

The tests now freeze the heap before they start the voters, and keep the ledger's log for a failure. No limit has changed.

## [Junk that a workers' machine has written is never removed](../bugs/junk-is-never-removed.md)

A clean run's trace was such junk too if its coordinator died at any time before the campaign's end. It now comes under the retention as soon as its worker answers, which leaves only the moment between the upload and that note. We had rejected this, since the retention could then delete a trace that still waited for its check. But a trace's mark names its campaign, so the sweep now spares it while that is open.

## [Faults of real switches and machines](../faults-of-real-switches-and-machines.md)

Two later failures showed that the cause is ovsdb-server's own. After one failed write it logs "entering failure mode due to I/O error", and then stays up and silent even once the disk has room.
Faucet's targets switch `switch-reorder` off, since they declare Open vSwitch, which keeps the order. For that hardware Faucet sends no barriers on purpose (`USE_BARRIERS = False` in its `valve.py`).
Heron orders its facts in the same way. At first both targets just switched `clock-jump` off. Both samples are now fixed, and get every default fault.

| How to order two moves | Why not |
|---|---|
| Stamps that never go backwards | They still misorder moves that different replicas have heard |
| The clock of Redis | That can jump too, and Heron has no such server |
| The time of day at the start, plus the monotonic clock | A replica that restarts while its clock is wrong stays wrong for good |
| The monotonic clock alone | It works only because Winnow's replicas share one kernel |
| **The time since the boot, plus the boot's time of day, which is saved at the first start** | The clocks must still agree at that first start |

The test of that found a further bug that nobody had planted. With a full disk, Heron took a move in, failed to save it, and so never planned its routes. It now goes on without saving.
`test_a_correct_sample_follows_a_host_through_a_fault_of_its_machines` fails in each of its three cases on the old samples. Fuzzing had missed the last one, even in 706 inputs with a weight of 3 for `disk-full`.
With their bugs off and every default fault, two further runs each were clean on Kestrel (2,936 inputs), Heron (2,235), Plover (2,380), Osprey (505) and Gannet (379). So were three each of Kestrel and Heron on networks of the Topology Zoo, some with parallel links or in several pieces.
Two nights with `--upgrade-from` ran on a farm of one worker. An upgrade between correct builds of Kestrel passed, in 6 runs. One to a build that cannot read the old state failed in both of its runs, which were cut from 128 and 71 inputs to one each, under one bug.
While that worker shared its one core with the farm's nine other nodes, nearly every replay was discarded as starved, and the search stood still until they were moved.

## [Real routers, with Winnow as the wire](../routers.md)

**What is not modelled gives no verdict**

Correct routers were blamed if their sessions had TCP passwords, or if they forwarded by a VRF or by policy rules. A rule could also hide a black hole, since the main table looked correct.

| What | How it is noticed | Why it is not supported |
|---|---|---|
| A TCP password | The filter for uncarried packets also keeps a SYN with a signature | Winnow ends each connection itself, so it would have to take both routers' keys from their sockets, compare them, and sign its own resets |
| Policy rules and VRFs | At the end of each settle, a router's rules differ from the kernel's usual three | Rules select by marks, ports and users, which the probe of a pair of hosts does not have |
| Tunnels, bridges and VLANs | A virtual interface that is no port and no dummy is up | A route into one was taken to discard its traffic |

Nothing reads a daemon's configuration. The kernel that we tested on has neither VRFs nor TCP-AO, so those two are noticed by the same code, but untried.

## [What a second controller showed](../second-controller.md)

**Two bugs that nobody planted**

Heron had two bugs that nobody planted, which the fuzzer found. A replica stamped a host's announcement with the time at which it read it. So a master that was paused while a
host announced itself, and resumed after that host had moved, put the host back at its old port. It now stamps what it reads just after a pause with the time at which the pause began.
And a replica that had missed the gossip of a move ignored the host's return, since it knew no other place for it. The gossip then came late, and won. It now passes every announcement on.

## [Topologies as people have them](../topologies-as-people-have-them.md)

All 276 networks of the Zoo load, in both GML and GraphML, with as many switches and links as their files have nodes and edges. The one exception is Interoute, whose two edges from a node to itself are left out.
The files are those of [the Zoo's own repository](https://github.com/mroughan/InternetTopologyZoo), under CC BY 4.0: S. Knight, H. X. Nguyen, N. Falkner, R. Bowden and M. Roughan, "The Internet Topology Zoo", IEEE JSAC 29(9), 2011. None is copied here.
