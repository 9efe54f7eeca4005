# Checking a fix

**The problem.** A hit proves that a bug is there, and no number of misses proves that it is gone. Users of other farms
complain of bugs that were wrongly called fixed. A replay can miss for reasons that have nothing to do with the fix: the bug
is flaky, the machine is busy, the new build crashes earlier, or it no longer sends the message that the race is aimed at.

## The options

| Rule for *fixed* | An unchanged build passes, if the bug fires 10% / 30% / 60% of the time |
|---|---|
| not seen for some nights | always, in the end; a rare bug soonest |
| five misses in a row | 59% / 17% / 1% |
| ten misses in a row | 35% / 2.8% / 0.01% |
| misses, and a control that hits so often that Fisher's test gives 0.01 | under 1% at each rate, in 2,000 simulated checks (`tests/fixes/test_checking.py`) |

The first three rows are arithmetic. We took the last. The control is the build that the trace carries, so it costs the user
nothing, and it is replayed in turns with the new one so that both meet the same load. A weak control gets up to four batches.

It still passes a change that only makes a race rarer: at one in five, ten clean replays come 11% of the time. The guide says
so, and the farm shows such a bug as `came-back`.

## What went wrong

- **Inconclusive replays were not replaced at first.** On a machine with a load of 144 on 32 cores, the guide's own example gave five
  hits on the old build and five "overloaded" on the new one. The two are not symmetric: a hit counts however starved the run was,
  and a miss does not. The verdict, inconclusive, was right but useless. Now they are made up for, and by default the replays run
  one at a time when the machine is busy.
- **Fisher's test alone asks too little of the new build.** Twenty hits of twenty on the old build against two clean replays gives 0.004.
  Five clean replays are now the least.

## The new build must not bring its own judge

`fixed` once ran the new target file as it stood. With `invariants = ["crash"]` in a copy of the buggy target, a `one-master` bug was "fixed", and so it was by
a wholly different controller. The control could not help: it shows that the trace works, and nothing about what the new side is judged by.

| Option | |
|---|---|
| refuse any target whose `[check]` differs | safe, but a team that adds an invariant or a longer `startup` could check none of its old bugs |
| add the violated invariant alone | `grace = 600`, larger tables or an emptied function of the user's still pass |
| take all that judges from the trace, and only how to run from the new target | chosen. A new key under `[check]` is taken from the trace unless someone decides otherwise |

A second look found four more ways to pass with the bug in place, all mended: a faster `speed` (a slow repair comes within `grace`), a shorter `warmup` or dropped `[[state]]` patterns
(the race is never set up), dying of the input where `crash` is no invariant (no majority, so nothing is judged), and losing the script that a `run` input calls.

Whether two targets are one controller cannot be proved from outside. Equal names are too strict (`faucet-1.9.51`, `faucet-1.9.52`), and too lax, since
target files are copied. The command and the files' names are the same for any two controllers that follow the guide. Shared source lines tell the targets here apart:
builds of Faucet share 95% or more, and unlike controllers 15% at most. A compiled controller has only its name.

## Stepping

`replay --step` could freeze the controller during a stop, or let it run. Its clock goes on either way, so a frozen one would wake
to expired timers and hold an election. We let it run, and keep moving its messages. A stop can then still change the timing, so a
stepped replay is never a miss, and inputs that race with each other go in together. Freezing was not built.
