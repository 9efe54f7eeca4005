# Aiming the fuzzer

**The problem.** The fuzzer must find races in a controller that it knows nothing about, and must not blame a sound one.
It was written and tuned without reading the sample controller's bugs or their triggers. Only their names, and whether
and when each was found, were seen.

All figures are from `python -m bench.fuzzing`: one bug switched on at a time, a fresh seed for every run, on a shared
machine of 32 cores. Times to find a bug scatter by a factor of ten and more, so two seeds show only large differences.

## Where it stands

Seconds from the start of the run to the violation; a dash is not found within the limit. The first two columns are on
`fat-tree:16`, with a limit of 480 s. The controller's timers were changed between them, and the fuzzer's choices were not.

| Bug | Earlier controller, load 65 | Final controller, load 77 | Final, `fat-tree:400`, limit 240 s, load 69 |
|---|---|---|---|
| tenth-move | 26, 11, 11, 18 | 77, 70, 35 | 70 |
| half-handshake | 11, 17, 72, 18 | 126, 76, 6 | 31 |
| assumed-master | 36, 170, 9, 27 | 61, 92, 19 | 62 |
| lost-update | 27, 32, 60, 99 | 95, 49, 44 | 33 |
| stuck-handover | 256, 14, 50, 47 | 84, 108, 31 | - |
| damping-expiry | 104, 61, 144, 62 | 212, 13, 39 | - |
| takeover-gap | 151, 108, 432, 104 | 79, 160, 159 | 25 |
| stale-retirement | -, -, 449, - | 370, 100, - | - |
| rollback-order | 455, 71, -, - | -, -, - | - |
| leaked-grant | -, -, -, - | -, -, - | - |
| **found** | **9** | **8** | **5** |
| false alarms | 0 in 9,401 s | 0 in 6,904 s | 0 in 1,663 s |
| inputs a second | 41 | 32 | 32 |

`leaked-grant` has never been found, by any version.

## How it got there

Two seeds for each bug, on `fat-tree:16`:

| Version | Limit | Bugs found | Runs that found theirs | Inputs/s | Load |
|---|---|---|---|---|---|
| wide phases; traps only for messages that usually come | 120 s | 7 | 12 of 20 | 36 | 9 |
| phases of two or three kinds; traps for rare messages too; more replica faults | 120 s | 8 | 13 of 20 | 34 | 14 |
| the same, with a bound on drops, and pauses during elections | 200 s | 9 | 15 of 20 | 30 | 20 |
| the same, with timing mostly at the end of a burst (**chosen**) | 200 s | 8 | 13 of 20 | 40 | 40 |
| the same faults with no holds, drops or timing (`--fuzzer blind`) | 200 s | 5 | 9 of 20 | 41 | 37 |

Aiming is the one difference that stands out of the noise. The last step was kept for its speed; whether it finds more or
fewer bugs is not shown. Commit 4488833 holds both fuzzers; [a-fuzzer-that-learns.md](a-fuzzer-that-learns.md) tells what replaced them.

## A missed aim must be cheap

A line's `after` waits a whole `grace`, 2 s, for a message that does not come. The plan was to aim only at what is sure to
come. Nothing is: a link may carry no route, or the controller may be between leaders. Even with learning, about four aims in
ten miss. So a line got `within`, which the fuzzer sets to twice the delay that it has seen. In one run of 120 s, 502 misses
cost 20 s, where they would have cost 1,004.

The first learner credited an input with all that followed it in its burst, so a link failure seemed to cause elections, and
misses took 20 s of a 43 s run. Crediting it only until an input of another kind, and favouring quick reactions, brought that to
4 s of 25.

The goal of 60 inputs a second was missed on the sample controller, where settles take about half of the time. On the
one-replica controller in `tests/fuzz/` it is 69. The fuzzer's own CPU is 2.8 microseconds an event at full size.

## Two ways in which it blamed a sound controller

**Piled-up drops.** A drop that meets no message stays armed until the settle ends. A long burst of flaps left many armed, and they ate
a flow-mod and then six barriers in a row, which the controller sent again every 0.3 s. The blackhole outlasted `grace`, and no planted bug had
fired. Two things changed. The sample controller now retries sooner, and `bench.clean_seeds` runs it with the bound lifted, so that
its test is not made easier. And by default the fuzzer drops two kinds of message in a burst at most, since a controller that
retries every 0.3 s is not wrong. An independent check noticed that the same change also shortened the longest bursts, which the
setting does not undo. So the fuzzer from before `10ce89b` was run on the final controller too: 100 of 100 seeds were clean, ten at full size.

**Its own hold on an announcement.** After a host moves, a crash waits for the flow-mod that shows that the move was heard. But
the fuzzer could hold the very packet-in that announced it; then the wait would time out, and the crash lose the announcement. Two
warnings of a wait in vain led to this, by reasoning. No violation came of it, since the sample controller probes for hosts. So such a move now
gets traps only on the controller's answer, and the tests fuzz a second controller that never probes.

## What a seed fixes

Following the controller's real routes would pick better links, but routes differ from run to run, and a seed would then mean
nothing. The faults therefore come from the seed and the topology's shortest paths alone, and only the aim adapts. The other way was not measured.
