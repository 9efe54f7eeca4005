# The last costs of a replay

**The problem.** A search's replay of a whole trace on 400 switches took 20 s where the aim is 9, a fuzzed event cost 140 µs where the aim is 65, and Winnow's share of the CPU was above 30%. On a full farm every core is busy, so only less CPU helps.
**All three aims are still missed.** A long replay of Kestrel has become 4 to 7% cheaper, which is near the noise, and one of Heron about a sixth. Short replays and fuzzing have not changed beyond the noise.

All figures are from one core of an AMD EPYC whose other cores were overloaded, so the same replay's cost moved by a fifth from minute to minute. No quiet machine was free. The earlier 20 and 28 s are of a Xeon, so only this entry's own pairs show a gain. Counts of stops and of switches between processes are much steadier than seconds.

## The roofline

One overlapped replay of Kestrel's `crowded-bucket` (seed 11) at `e5950e67` took 20 s of CPU. By `perf`:

| | In its own code | In the kernel |
|---|---|---|
| The controller | 31% | 13%, a quarter of which is its stops |
| Winnow's Python | 31% | 11%, over a third of which is `send` |
| The timekeeper | 2% | 11% |

So **the controller alone needs 8 to 9 s, and the aim leaves Winnow nothing.** The same holds for fuzzing, where the controller takes 60 to 70 µs of an event.
The kernel's part is mostly not TCP. It is 255,000 switches between processes, which took 13% of all samples. Winnow was preempted 21,000 times: each write woke the controller, which took the core, answered one switch, and began a timed wait, which is two stops.

## The figures

`bench.long_replay --ways overlapped` and `bench.own_cpu`, with `83eef1a7` and the new build in turns. The seeds, 9141 to 9160, were not used in tuning, but for one far trace of five. Only the rows with a star have the slowed layers, and none has the last form of the change to `stat`.

| CPU, in each run | Before | After | Hits, before and after |
|---|---|---|---|
| Four whole traces of Kestrel: the mean, in seconds | 18.1, 15.2, 17.2 | 16.5, 14.9, 15.4 | 11 and 12 of 12 |
| Five with far causes, twice * | 19.7, 18.9 | 18.6, 18.5 | 10 and 10 of 10 |
| A whole trace of Heron on 400 switches, s * | 24.3, 53.1, 18.6 | 19.3, 16.3, 24.3 | 3 and 3 of 3 |
| Three inputs on 400 switches, ms | 1,875, 1,940, 1,983 | 1,840, 2,018, 1,752 | 18 and 18 of 18 |
| A small replay, ms | 838, 682, 697 | 821, 770, 783 | 30 and 30 of 30 |
| Fuzzing Kestrel on 400 switches, µs an event | 166, 146, 139 | 149, 154, 157 | |
| Twelve failures that the old build's fuzzer found in Kestrel and Heron, replayed three times, s in all | 154 | 151 | 32 and 35 of 36 |

The small replay seems dearer in two runs of three, but so does its controller, and Winnow's share of it is 43% in all six.
The final build hit 32 of those 36 failures' replays. On two of Gannet's triggers it hit 31 times in 33, and the old build 32 times. Winnow's share of those hits is 27 to 33%, 27 to 32% on a trigger of Osprey's, and 65 to 69% on one of Tern's.

## What each change gains by itself

These are of seed 11, which was used in tuning.

| Change | Gain |
|---|---|
| **Sixteen or more sockets are written in one system call** (`system/sending.py`) | The controller's timed waits went from 30,100 to 20,800, and Winnow's preemptions from 20,700 to 11,900. A replay of the last 500 inputs cost 6.9, 6.6 and 6.6 s before, and 6.2, 5.7 and 5.8 after. Nothing for a start, and nothing that we could measure for Heron on 400 switches: 27.6 s before and 29.2 after, in ten runs each that ranged from 17 to 41 |
| **The clocks are slowed in the layers of an overlapped replay,** as they are in a start | Heron on 400 switches, two traces (one of a fresh seed), ten runs each in turns: 27.3 s (21.6 to 34.9) before, and 22.7 (15.8 to 32.8) after, with a quarter fewer switches between processes. All twenty hit. Nothing for Kestrel |
| A file that is older than the first skip *by any margin* is looked at with no stop | The margin had been up to 2 s, which took in the run's own copy of the target. So each restart stopped twice at every `stat`. A first form passed its test and spared none of those stops, since a slowed start skips a nanosecond before the files are first read. With that mended, 5,200 such calls became 1,200, and 57,000 stops 50,000. It was not timed alone |
| A dead main thread is seen by one `readlink`, and not by reading all of a process's mappings | That was 7% of Winnow's Python with Heron on 16 switches, and 2% with Kestrel |
| Only new objects are collected in a run, after 10,000 of them | Collections of young objects had been 4% of Winnow's Python. It was not timed alone |
| No sweep at once for a stop that the last sweep has served | 4,100 of 17,900 fruitless sweeps with 1,200 threads, at 58 µs each |

[Slowing the layers had lost twice before](what-a-replay-costs-at-400-switches.md#the-whole-replay), on Kestrel and in one run of Heron. It pays only where a controller falls behind its own polls, and that is what makes a slow job slow.
It can lose a timeout that a far input's load brings about. Overlapping can lose that too, and for that reason a search also plays the recorded order, which keeps its pace.

Two of the first five replays of Heron with the single call had no hit, one of them for a freeze, and we blamed the call. But the long pauses were there without it too. The clock of `grace` read the files of 1,200 threads in one go, with a third of the core. It now lets heartbeats pass between the replicas.

## The four designs, and what else lost

| Design | Result |
|---|---|
| Cores side by side | [Tried before](what-a-replay-costs-at-400-switches.md#the-whole-replay): 13.1 to 11.6 s on three cores. It saves no CPU |
| Overlapping bursts | [Built before](overlapping-bursts.md) |
| No check before the last 40 inputs (`bench.alternatives.late_checks`) | The checks took 0.04 s in place of 0.38, of 16 s, once each. That is 2%, and a settle would no longer wait for a repair |
| Moving the bytes natively | Built as the single call above. The gain comes from the switches that it spares, and not from the Python that it spares, so it needed no C. Reading and framing together are 1% of a replay |
| `SCHED_BATCH` for the controller, the timekeeper and Winnow | The last 500 inputs: 5.4, 5.9 and 5.4 s, against 5.8 with the single call. It changes how the controller's own threads race. For Winnow and the timekeeper alone it added nothing |
| Huge pages for Winnow's heap, through a native allocator | Python took 0.61 of the others' time, against 0.62 to 0.65, in three runs each. That is 2% of a replay |
| Sweeps that wait a microsecond for each thread | The timekeeper took 0.86 and 0.89 of Heron's time, against 0.76 twice |

## One start for many trials

A search's last pass plays a short trace without each of its inputs. `bench.alternatives.one_start_for_many_trials` plays those trials, and the whole trace, in a random order: each cold, and then on one controller, with the faults undone in between.

| | Trials each way | CPU seconds a trial: cold; shared | Trials that ended otherwise than cold |
|---|---|---|---|
| Kestrel, `lost-update` | 12 | 0.68; 0.25 | 2 of its 3 hits were lost |
| Kestrel, `damping-expiry` | 18 | 0.82; 0.50 | 5 false hits |
| Kestrel, `leaked-grant` | 12 | 0.64; 0.40 | 1 false hit |
| Gannet, `orphan-node` | 10 | 7.9; 5.1 | none |
| Gannet, `unsent-delete` | 14 | 9.3; 8.4 | 2, but its cold trials vary too |

**It saves a tenth to a third of a JVM's trials, and more of Kestrel's, of which one in five then ends wrongly.** Kestrel's cold trials ended alike every time. A controller remembers: a link's earlier flaps count towards its damping, so a trial hits without an input that the bug needs.
A false hit could be checked cold, which uses the saving up, but a lost hit would leave needless inputs in a result. And each hit ends the controller, so the better a search guesses, the less it shares. **It is not built.** One candidate's [rounds](own-words-and-rounds.md) do share a start, since they count as one scenario.
A checkpoint of the started processes would have no such memory. That was not tried: CRIU needs `ptrace`, which the timekeeper holds, and rights that Winnow does without.

## Winnow's share beside gRPC

`bench/alternatives/own_cpu/grpc_clients` is three members of etcd and three clients with `grpcio`. A replay has 11,400 skips and 81,000 stops: 18,600 for Go's naps, 46,000 for other timed waits, and 12,000 for signals, such as readings of the processor's counter.

| Three runs in turns | The controller, s | Python | The timekeeper | Winnow's share |
|---|---|---|---|---|
| As it is | 2.8, 2.7, 2.6 | 1.5, 1.3, 1.2 | 3.4, 3.2, 3.4 | 64, 64, 64% |
| Naps make no stop (`unstopped_naps.patch`) | 3.0, 3.0, 2.4 | 1.8, 1.6, 1.1 | 3.4, 3.6, 3.0 | 63, 64, 63% |
| `SCHED_BATCH` for all | 2.6, 2.7, 2.3 | 1.5, 1.3, 1.1 | 3.2, 4.1, 3.7 | 65, 67, 67% |

We had expected a quarter fewer stops to save a quarter of the timekeeper. But a third of its time goes into the looks before each skip, and those stay. **With a timekeeper that cost nothing, the share would still be 32 to 36%,** since such a controller does almost nothing but wait.

## The commands

Seconds on one core. The small trace is a result of `lost-update`, timed twice. The long one is a recording of it on 400 switches, with 1.95 million events and 24,542 inputs, timed once or twice.

| | Small | Two million events |
|---|---|---|
| `fuzz` | 3.1 and 3.8, for 5,000 events on 16 switches | 307, in 0.13 GB, on 400 switches |
| `replay` | 1.4 and 1.6 | 414, in 1.8 GB, under a profiler. It hit |
| `show` | 0.5 | 3.2 and 4.5, in 0.8 GB |
| `report` | 1.0 and 1.1 | 8.3 |
| `verify` | 0.4 and 0.5 | 2.1, to read it and say that it has no certificate |

Each command's imports take 0.36 s, and to decode and check the long trace takes 2 s. So `show` and `verify` are within twice their limit, and `report` within four times: a third of it is the diagnosis, which rebuilds the switches. Without garbage collection neither was quicker.
The worst gaps are `replay` and `fuzz`, whose cost for an event is the same as in a trace of a tenth of that length. The profile of the long replay has no part that grows faster than the trace.
