# Fewer looks and stops

**The problem.** Winnow's share of a replay's CPU was 32% to 71%, and the aim was 30%. **It is met only for the stacks that are slow to start.**

## The figures

`bench.own_cpu --seed 31002`, each row on one core while a farm used the others, with `7fcf29cb` and `54861460` in turns. The host was starved in the new build's third run, where a small replay cost 1,566 ms and three rows did not end.
The new build also has new faults and invariants, which are not this entry's.

| | Python, old | new | Timekeeper, old | new | Share |
|---|---|---|---|---|---|
| A small replay, ms | 155, 151, 155 | 151, 171 | 114, 110, 111 | 115, 125 | 42 > 43% |
| On 400 switches, ms | 828, 763, 837 | **938, 966** | 380, 355, 375 | 377, 379 | 54 > 56% |
| A long replay, µs an event | 78, 74, 79 | **99, 98** | 38, 37, 37 | 40, 40 | 55 > 56% |
| Fuzzing Kestrel, µs | 61, 49, 62 | 57, 59 | 36, 29, 38 | 31, 31 | 57 > 57% |
| Fuzzing Heron, µs | 61, 55, 62 | 66, 67 | 135, 133, 124 | 53, 51 | 65 > 56% |

So Python has become a fifth dearer in replays on 400 switches. The cause was not found: a profile of the new build shows no new hot spot.

## A start of Gannet

On one core it took 10.7 s, of which the JVMs took 8.3, the timekeeper 1.7 and Python 0.7. With no tracing the JVMs took 8.2 and 8.6, so the filter and the clock cost them nothing that we could measure. A quarter of all is their compiler.
The machine's speed varied, so the table gives the timekeeper's time as a share of the JVMs', from two or three runs each.

| Change | Gain by itself |
|---|---|
| No second stop for an `open` of a path that is known to show no time | 0.21 > 0.20. It undoes most of that day's new stops |
| A detour for `sysinfo`, which six JVMs call 6,000 times | Those stops are gone, but the time is within the noise. We had wrongly taken the stops for the main cost |
| A cheap first pass for a thread that is awake, before any close look | 0.21 > 0.18 |
| Looks that grow rarer in a long spell of work | 0.17 > 0.11 |

Winnow's share went from 23% to 17%.

## Other changes

| Change | Gain by itself |
|---|---|
| A thread that blocks in a read of a TCP socket is passed over until an epoll reports that socket (`readers.c`) | Heron's timekeeper on 16 switches: 0.70 > 0.47 s. An epoll drops an event whose data was taken, which had ruled this out. Asking about room to write too keeps the event, unless the send buffer is full |
| A search's replay probes only the first batches of connections before a fault | Probes were 7% of Python's time on 400 switches, and 24% on 1,600. The gain was not timed |
| Strides that keep growing after a minute of rest | By arithmetic, two idle hours take 1,500 iterations and not 30,000 |

## 1,600 switches

A scripted trace of 1.1 million events and 2,932 inputs took 143 s to record and 209 s to replay, on one core, and it came back. A search on that core certified its 3 inputs in 63 s, with 10 s before its first replay: 1.6 to read, 2.1 to study and 4.5 to diagnose.
Only the probes grew with faults times switches, and in a recording they still do. Kestrel needed slower elections and a `grace` of 12 s. With its own it held 17 elections in 27 s on that core, and the correct build ended in a black hole.

## What lost

| Idea | Result on a small replay of 0.86 s |
|---|---|
| Look at once after a wait has begun, or after `sched_yield` | 0.90 s for both |
| Do not trap the processor's counter | 0.79 s, but it brings a wrong answer back. Much of that cost is the switch between Winnow, which may read it, and the controller |
| Rarer garbage collections; waits of 30 ms while the controller boots | No gain that we could measure, on 400 switches and on Gannet |
| Waits that a preloaded library announces, with no stop | Not built. Over half of Kestrel's waits time out, and need a stop anyway, and the timekeeper would no longer learn when to look |

A share of 30% needs a native loop for the switches as well. On 400 switches no function of Winnow's Python takes over a twentieth of the replay by itself.
