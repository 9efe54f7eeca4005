# Judging real frames

**The problem.** Toys made from public bug reports passed. One floods and copies each frame to the controller, and forgets a rebooted switch: the copy excused the loss.
One leaks for 0.3 s, less than `grace`. A third floods to ports that do not exist, and Winnow blamed such a port in place of the empty switch behind it.

## Which frames must arrive

| Option | Why not, or why |
|---|---|
| Let a copy to the controller excuse nothing in the tables | Every reactive controller fails before its first frame. |
| Send a real frame for every pair at each settle | It teaches a learning switch all hosts, and keeps idle entries alive, which hides bugs such as Faucet's crash on an idle timeout. |
| Judge the frames of `host-send`, and send a lost one again | Chosen. A run in which all frames arrive has no more events than before. |

The first two were reasoned about, and not built. The price of the third is that a scenario without `host-send` shows nothing about a reactive controller, so such a run warns.

A frame is known by six bytes of its payload, since its headers may be translated and two tenants may share an address. They hash the hosts' names, so a replay has the same bytes, and they add up to zero, so no checksum changes.
A host tries 16 times within a short `grace`, and not four times as it does with its ARP, since a controller that writes an entry and drops the frame needs one frame for each switch.

## Which leaks count at once

"Nothing out of date" cannot be read off an entry's age: a stale path and a faulty one both have old and new entries. To excuse all leaks for `grace` after any input would excuse every leak of a fuzzed run.
To excuse them until the next settle fails both ways. It misses a flood in answer to a move, and blames a reactive controller that takes 0.7 s to learn of one, since its settle is over at once.
So inputs leave doubts about single ports, and clean tables clear them. `testbed/judging/leaks.py` has the rule. A restart or a reload is no excuse by itself, since that is when real controllers leak.

## Which dead end to blame

The old rule took the most telling kind. The nearest dead end to the addressee is wrong on a ring whose short way is blocked, since the sender's own switch is then nearest.
The rule is now the most telling kind among the copies that could still have reached the addressee without turning back, and only then the nearest.

The story also said "together with another change" of a plain reboot. That circumstance is part of the hash under which a farm lists a bug, so only the sentence was changed.
A certificate repeats its logs' diagnoses, and an old violation must come back under its old name. So a flag in the trace's header switches all of this off for older traces.

## What it costs

`python -m bench.real_frames` on `fat-tree:400`, four seeds, the release and this change in turns, on one core of a shared machine:

| CPU time | Before | After |
|---|---|---|
| a real frame and the check after it, median | 38 to 46 µs | 52 to 70 µs |
| the first check of a flooded tree | 173 to 249 ms | 151 to 235 ms |
| a check that finds a blackhole in it, median | 44 to 61 ms | 55 to 99 ms |
| the same, worst | 49 to 66 ms | 132 to 178 ms |

Fuzzing Kestrel there for 30 s gave 176, 149 and 138 thousand events before, and 149, 174 and 153 thousand after. The later runs have other changes too, and the difference is within the noise.

## False alarms

New seeds, with `exception` on, and mostly with `host-send` at a weight of 30 or 40:

| Controller | Runs | Inputs | Violations of the new kinds |
|---|---|---|---|
| Kestrel, Heron, Osprey and Gannet | 5 each | 11,362, 4,644, 3,386 and 1,736 | 0 |
| Faucet, in four configurations | 16 | 3,656 | 0 |
| os-ken's and Open vSwitch's learning switches, without moves | 2 each | 7,006 | 0 |
| OVN | 2 | 171 | 0 |

Four of Faucet's runs ended in violations of the tables. The two of one replica came back with real frames switched off. The two of three replicas did not in one try, and such failures seldom replay.
One run of OVN had no verdict, since a database was busy for 40 s.

The "correct" reactive toy of the tests failed when it was first fuzzed, and both times rightly. It passed on frames that were addressed to another tenant, and it looped for ever on a packet-in that came before the switch's features. Corrected, it passed six runs of 28,719 inputs in all.

A `drop` at first excused leaks from the moment that it was set. An independent check hid a leak behind one that never caught anything. The excuse now begins when a message is caught.

## Four mistakes that still passed

**A controller that keeps every frame.** With no `host-send`, it passed with a warning. To call such a run unjudged would have taken the verdict from every correct reactive controller too.
The objection to sending frames at each settle was that they teach the controller, and that does not hold at the end of a run. So if the inputs have sent no frame that must arrive, the hosts
now send those that the tables leave to the controller, after the probe for a deadlock. A replay repeats that probe if the recorded violation followed it, so a search sees the failure with no new field in the trace.
Each host sends and gets one frame, since all pairs of 300 hosts would be 90,000 packet-ins.

**A packet-out against a `block` rule.** Only tenants were compared. The rule is now asked at each delivery.

**ARP.** To treat it like other real frames would catch nothing: a host announces itself just when it has moved, so the doubt about its new port excuses every such frame. To ignore that doubt
would blame a controller whose empty ports stay in their last VLAN until it hears of a host. To send the announcement again after `grace` would give a controller a second chance to hear of a move, which hides bugs.
So the leak counts at once if the tables would also leak the ARP of a host that is in no doubt, or if the controller itself passed the frame to a tenant that never had that port.
Otherwise the frame is followed through the tables at each settle, and counts after `grace`. The frames keep their bytes, since the ARP payload names its sender.

**A dropped message** excused all leaks until the next settle. It can cause one in two ways. A switch's tables may differ from what the controller believes, which now excuses leaks through that switch.
Or the news of an input may be lost, which now only keeps the doubts of recent inputs alive, or those of all moves if the message was between replicas.
