# What a replay costs at 400 switches

**The problem.** [On 600 workers](where-the-time-goes-after-overlapping.md), some of Heron's replays of a few dozen inputs took 26 to 47 s, and nobody knew why. Starts took 22 to 40% of the workers' seconds, and a whole trace of Kestrel's took 20 s where the aim is 9.
**Heron's slow replays were a collapse under load, which is gone. The starts were near their limit already. The 9 s are missed.**

All figures here are from one core of a busy Xeon, whose speed moved by a fifth from minute to minute. "Before" is `7b136cb1`. Seeds 8801 and 8802 were not used in tuning.

## Heron's slow replays

Their phases in the farm's log gave it away: the *start* alone had taken 9 to 38 s. These were the few replays that keep all 400 switches. Such a start costs 5.6 s of CPU here, and Heron asks a switch again after 0.45 s.
So the slower the machine, the more work there is. With two replays on one core, which stands for a farm's slower machine, the start took 31 and 36 s.

`python -m bench.long_replay DIR --only 'heron*8802*' --ways last`, which keeps the cause and the last 18 inputs:

| | Before | After |
|---|---|---|
| One replay to a core: the median of 12, and hits | 8.6 s, 12 | 6.5 s, 12 |
| Two to a core (`--sharing 2`): the range of 6 | 33.7 to 35.9 s | 14.1 to 15.5 s |
| The same: their CPU | 16.4 to 19.0 s | 7.0 to 7.8 s |
| The same: replays with no verdict | 6 | 1 |
| Two whole traces, overlapped, once each | 13.8 and 17.1 s | 10.7 and 12.2 s |

That is the first form, which slowed a spell only after 0.1 s and 500 messages. **It made about one replay in twenty inconclusive,** even with a core to itself. A slowed start is short on the controller's clock,
so Heron's 1,200 timers for handshakes now fired after it, all at once and with no message. The timekeeper served them for 0.2 s without answering Winnow, and 0.25 s count as a freeze.
Now any spell of 0.05 s is slowed, the timekeeper answers after 32 stops, and a freeze is measured on the slowed clock. That pause was in 9 of 14 replays before, and in none of 12 after.
With two to a core, on a busier machine, eight replays then took 16.6 to 17.4 s, and all had a verdict.

| Change | Gain by itself, on seed 7138 |
|---|---|
| **All clocks go at an eighth in a long spell of work** (`pacing/overload.py`) | The start: 5.6 to 4.3 s, and with two to a core 31 and 36 to 11 and 12 s. It mattered little whether the spell had to last 0.03, 0.1 or 0.25 s |
| The end of a thread that has never forked signals nobody | The timekeeper had examined all 1,200 reading threads anew after each of Heron's 1,200 timers. It went from about 30% to 27% of the replay, with the row above |
| A timer on the CPU clock of a process with many threads, so that the kernel keeps its total | Reading those clocks was 4.4% of the replay, and is now about 1% |
| With many threads, the search for stops that one signal has hidden waits for up to 0.2 ms, and longer if all are then asleep | That search went from 11% to 6%. `bench.false_skips 3 300` gave no false skip in 180,000 waits on one to three cores |
| The clock of `grace` asks who has waited for a core in a twentieth of the real time at most | That had been a fifth of Winnow's Python. It was not timed alone |

Since then only the start is slowed, because [a timeout under an input's load got no result](a-check-of-fixes-labs-and-mappings.md). No sample has such a bug, so the checks of hit rates below could not show it.
In that form, eight replays with two to a core took 15.2 to 19.9 s, and three had no verdict. With a core each, 31 of 32 hit, and one was inconclusive because its master had changed unprovoked, for a reason that is not known.
A timeout *during* the start whose harm shows only after an input can still be lost. To slow only a start that outlasts the recording's would keep it (`bench/alternatives/own_cpu/slow_only_a_late_start.patch`, against `20f6ca74f`).
But on a core that other programs disturbed, that form let one start in six collapse for 30 s. The two were not compared in turns.

[Slowing the clocks had lost before](overlapping-bursts.md). It was tried on whole traces and on a fast machine, where nothing collapses, and it left Winnow's own clock at full speed, which shortens every wait of a scenario.

**What lost.** When many threads stop at once, asking for each by its id gained nothing: the dear walks are those that find no stop.

Correct builds of both controllers were given 25 shortened or overlapped traces of the fresh seeds, 23 of them on 400 switches. All were judged, and none had a violation.
Thirteen failures that the fuzzer found in Kestrel on 400 switches, with fresh seeds, were replayed in turns: 34 hits in 40 before, and 37 in 40 after.

## The start

We had believed that the starts were of 400 switches. They are not: a search moves to a handful of switches with its first guesses, and the median start on the farm took 0.7 to 0.8 s.

| CPU seconds of a whole short replay | All | The controller | Winnow's Python | The timekeeper | Its start, in real seconds |
|---|---|---|---|---|---|
| Kestrel, a result on a few switches | 0.54 | 0.40 | 0.10 | 0.04 | 0.50 |
| Kestrel, 3 inputs on 400 switches | 1.51 | 0.75 | 0.62 | 0.14 | 1.18 |

Nearly all of the first row's 0.40 s is three Pythons that import and compile. **So if Winnow cost nothing, a start would be a fifth shorter.** Only a start that is made earlier, or on other cores, could gain more:

| Design | Why it was not built |
|---|---|
| Start the next controller while the worker waits for its task | In the blind mix, a worker that had the trace waited for 0.13 s before a short replay, in the median, and for 0.46 s or more before one in five. A round waits for its slowest replay, and [three topologies in ten cannot be foreseen](starting-ahead.md) |
| Fork a controller that has done its imports | Every replay would share the state of its random generators, and each fork must be moved to other namespaces from outside |
| Lend bytecode where no listing of the folder shows it | It would save about 0.1 s, but only for controllers whose files are not installed, such as the samples |

## The whole replay

Kestrel's 14 traces of seed 8801, overlapped, took a median of 16.6 s before and 15.3 s after, and all hit. Three replays of a fifteenth took 15.5 and 15.4 s.
The final form hit all 14 too. On a busier machine, with both builds running at the same time, two traces took 19.0 to 21.2 s before and 18.8 to 21.2 s after. **So Kestrel gains nothing.**

The controller takes 6.7 s of 15, Winnow's Python 6.8 and the timekeeper 1.4. Half of the events are the handshakes of 5,400 connections, most of them after nine restarts of a replica, which cost 0.5 s each.

| Design | Result, on `crowded-bucket` 7109 |
|---|---|
| Three cores | 13.1 to 11.6 s. Restarts, routing and the inputs themselves each keep only one process busy |
| Three cores, and the sockets are flushed after every eight, so that the controller begins while Winnow goes on | 11.6 to 11.4 s |
| `SCHED_BATCH` for the controller alone | 13.2 and 13.0 to 13.2 and 12.8 s |
| Rarer garbage collections | 13.7 s, twice |
| Skips of 20 ms towards the end of a settle's quiet time | 19.0 and 16.9 to 18.2 and 16.9 s. Nothing on a small replay |
| Slow clocks all through the layers, also while idle (`bench/alternatives/own_cpu/slow_layers.patch`) | 16.4 s both ways. It saves a tenth of the polls, since most of the controller's time there is the waits of the inputs |
| Leaving out the far inputs that name a replica | 15.8 to 11.0 s. That is another subsequence, so it is for the search to ask for |

No function of Winnow's Python takes a tenth of it, and that one is `send`. A native module that only moves bytes would leave 5 s of its 6.8.

## Reading a trace

A survey took 2.05 s on the farm, and takes about 1.1 s here: a tenth to decode and check, a third for the study, and the rest for the outline. It learnt the controller's profile twice, and now does so once.
With quicker passes over the records, four traces took 1.08 s on average before and 0.94 after, with the very same outlines and studies.

A worker that has a study opens a trace in 0.01 s, and decodes only the blocks that its replay needs. But its first hit with an added input has to diagnose the whole recording, and that went record by record through a lookup. It took 0.4 to 0.9 s, and takes 0.2 to 0.45.

## The commands

Seconds on one core, once each. The long trace is a recording of `lost-update` with 1.95 million events and 24,473 inputs. The outputs of `show` and `export` are the same as before.

| | A result | Two million events, before | After |
|---|---|---|---|
| `show` | 0.55 | 10.4 | 5.2 |
| `show` with filters | | 4.0 | 3.3 |
| `export` | 0.45 | 13.1 | 6.5 |
| `report` | 1.1 | 22.3 | 15.1 |
| `verify` | 0.5 | | |
| `replay` | 1.7 | not timed | 381, under a profiler, in 1.8 GB |

`winnow --version` takes 0.44 s, all of it imports, and to decode and check the long trace takes about 2 s. `export` evaluated a class's annotations anew for each line, and `report` had two passes that were quadratic.
`isinstance` costs 130 ns on a record and `type(...) is` 22, which counts in a pass over millions.

## Fuzzing

**The aim of twice the events for each core-second is missed.** On 400 switches, with seeds 8811 to 8813 and both builds at the same time:

| CPU µs an event | Before | After |
|---|---|---|
| Kestrel | 138, 127, 145 | 134, 135, 143 |
| Heron | 250, 224, 266 | 239, 194, 236 |

Winnow's Python is 43% of Kestrel's row. So the rate would not double even if that cost nothing.

## What stands in the way

- Of the 5 to 7 s until a farm's first replay, 2 are the survey. The rest are the upload, the wait for two workers, and the coordinator.
- The times of files do not follow a slowed clock, so to such a replay a new file seems to be from the future. That may cost a search a hit, but no certificate rests on it.
- A recording, and so the fuzzer, is never slowed, since its times are evidence. Fuzzing Heron on 400 switches can therefore still collapse on a slow machine.
