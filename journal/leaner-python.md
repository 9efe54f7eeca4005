# A leaner Python in replays and fuzzing

**The problem.** Winnow took over half of a replay's CPU time, and the aim was under 30%. **It was missed: the share is 46% of a small replay, and about 60% of the others.**
The Python process alone takes 20% of a small replay, and 22 to 36% of the others. [An earlier attempt](winnows-own-cpu.md) had found that it has no hot spot. That holds for Kestrel with 32 hosts,
so this one also profiled other controllers and networks, and found the hot spots there.

## The figures

`python -m bench.own_cpu DIR --seed 3101`, each row on one core of an idle AMD EPYC, with `16b1e021` and the new build in turns, three times. The seed was not used in tuning, and all 258 replays reproduced their failure.
The new build also has a cheaper timekeeper and longer strides of the loop, which are not this entry's.

| | Python before | Python after | All of Winnow, median | Its share of all CPU |
|---|---|---|---|---|
| A small replay, ms | 153, 144, 140 | 129, 131, 130 | 338 > 305 | 49 > 46% |
| Its like on 400 switches, ms | 707, 637, 626 | 590, 621, 586 | 1,151 > 1,031 | 61 > 58% |
| A long replay, µs an event | 85, 75, 74 | 68, 71, 67 | 127 > 112 | 63 > 60% |
| Fuzzing Kestrel on 400 switches, µs | 64, 57, 51 | 50, 54, 47 | 110 > 88 | 65 > 59% |
| Fuzzing Heron there, µs | 75, 70, 67 | 45, 44, 44 | 174 > 130 | 75 > 65% |
| Imports of a command that uses a farm, ms | 562, 380, 359 | 448, 327, 295 | | |
| Imports of one that tells a trace's story, ms | 461, 248, 248 | 277, 161, 166 | | |

## Why fuzzing became 29% dearer after `422eb5c`

Mostly by the two ways of looking for deadlocks that were added then, whose work counts as no event. Before each fault of a replica, a probe goes out on all 1,200 connections,
which came to 7,000 to 15,000 probes for 85,000 events. And twice in each `grace`, the kernel was asked about each connection. Sampled profiles of four seeds each gave this, for 100 of the controller's CPU time:

| | Probes | Asking the kernel | The rest of Python | Timekeeper and reapers |
|---|---|---|---|---|
| `422eb5c` | 0 | 0 | 77 | 68 |
| `2683dbf` | 11 | 10 | 76 | 75 |

The first experiment seemed to rule that out. With `probes_before_faults` off, Winnow's share did not fall at all. But that flag leaves the questions after each settle on, probes cost the controller too,
and runs differ by more than the rest. Only the profiles were clear.

## What each change gains by itself

The tuning machine's speed varied twofold. So these are shares of one sampled profile, or times of `bench.switches_alone`, whose variants ran at the same time on one core.

| Change | Gain |
|---|---|
| The clock of `grace` reads threads' waits for a core from files that stay open | With Heron's thread for each switch: from 54% of Python's time to 19%. In a small replay: from 6% to 3% |
| A connection remembers how much has been read, and an answer to a probe counts as proof | The questions to the kernel were 9% of Python's time in fuzzing and 4% in a long replay. Those about answered probes are gone. The gain was not timed alone |
| Only a relayed connection that is connecting, closing or backed up is tended | From 4% of a small replay's Python to under 2%; with Osprey, from 6% to 3% |
| The checker does not try to share a path that reaches only its addressee | Later checks on `ring:100,hosts=48`: 1,796 to 1,190 ms. Nothing on a fat tree, whose paths are short |
| The checker's frames are put together, and not parsed | The first check of 96 hosts: 370 to 321 ms, which is within the noise |
| The shapes of messages between replicas are cached | For each: 8.9 to 2.5 µs with Kestrel, 8.1 to 3.3 with Osprey, 5.1 to 3.6 with Gannet |
| A switch keeps its ports' descriptions, and a flush ends sooner | Within the noise |
| The farm's client and the reports do not import the testbed | The last two rows above |

## What lost

| Design | Result |
|---|---|
| Filing the checker's steps by destination (`bench/alternatives/own_cpu/steps_by_destination.patch`) | Later checks: 453 to 411 ms with 96 hosts, but 1,190 to 1,333 on the ring. To file a step costs what the shorter scan saves |
| `SCHED_BATCH`, tried again | Winnow was preempted 59 times and not 1,898 on 400 switches, and the replay cost 10% less. A small one cost 2% more. It changes how the controller's threads race |
| Fewer probes in a search's replays | Not built. They took 18% of Python's time in a long replay, but a probe can be a bug's cause, and its wait is part of the recorded timing |
| No garbage collection during imports | 4 to 11% of their time, which did not seem worth a switch of global state |

## What is left

Of Python's time on 400 switches, about 28% is in the kernel: sending, receiving, and making and closing 1,200 connections. Collecting the previous run takes 10%, the switches 8%, the diagnosis 6% and the checker 4%.
The rest is spread over hundreds of functions. They run on cold caches, since the controller and the timekeeper share the core.

A share of 30% in a long replay of Kestrel would leave Winnow 32 µs an event. The timekeeper alone takes 43, and the calls on sockets about 18. So no rewrite of the Python could reach it.
In a small replay it would leave 152 ms, of which the timekeeper takes all. Of a command's start, what remains is mostly Typer, which loads Pydantic.
