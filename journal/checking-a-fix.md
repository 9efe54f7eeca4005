# Checking a fix

**The problem.** A hit proves that a bug is there, and no number of misses proves that it is gone. Users of other farms
complain of bugs that were wrongly called fixed. A replay can miss for reasons that have nothing to do with the fix: the bug
is flaky, the machine is busy, the new build crashes earlier, or it no longer sends the message that the race is aimed at.

An independent check of efcab87 found two more. A build that only had a longer timer was called fixed by `fixed`, by `regress` and by the next night. And `regress`, which
had a lighter rule of its own, passed a broken build in 7 of 12 runs with `--times 2`, for a result that came back 19 times in 42. There were four rules then: one each for `fixed`,
`regress` and `bisect`, and a control for longer warm-ups. Now there is one, in `fixes/checking.py`.

## How many replays

| Rule for *fixed* | An unchanged build passes, if the bug fires 10% / 30% / 60% of the time |
|---|---|
| not seen for some nights | always, in the end; a rare bug soonest |
| five misses in a row, as `regress` had it | 59% / 17% / 1% |
| ten misses in a row | 35% / 2.8% / 0.01% |
| as many misses as the certificate's rate asks for | 1% if that rate holds. But a result that was certified at 24 of 25 came back 0 times in 10 on another machine |
| Fisher's test on batches of ten pairs, as `fixed` had it | under 1% |
| **pairs, until the old build has failed seven times** | 0.6% / 0.4% / 0.05%, in 2,000 simulated checks each |

The first four rows are arithmetic. We took the last. If the builds are alike, each hit is as likely to fall to the one as to the other, so the bound of 1 in 128 holds at any rate, and
however often we look. Fisher's test is as safe, but needed batches, a least count and a cap to go with it. The control is the build that the trace carries, so it costs the user nothing.

A true fix takes a median of 7 pairs at a rate of 100%, 15 at 45% and 22 at 30%. It is called fixed 98% of the time at 30%, 78% at 20% and 13% at 10%, and is otherwise inconclusive.
A bug that is still there mostly costs one replay, where it cost twenty.

## The neighbourhood

A result is fitted to the timers of its build, so a fix must also survive runs that are nearly the same (`fixes/neighbourhood.py`). Each is the result's file with another plan in it.
So a farm replays and audits it like any trace, and needed no change. We first meant to send a description of the variation with each replay, through five kinds of message.

Seven failures of the old build for each of up to twenty neighbours would be dear, and some neighbours rightly never fail. So each gets as many pairs as it takes to see a bug
with the result's rate: two at 100%, and eight at 45%. A bug that shows in only one neighbour was missed in 1% of simulated checks or fewer, at each rate from 10% up.
Fresh seeds are the exception, since a result that names a seed says nothing of their rate. They get up to 26 pairs.

`python -m bench.false_fixes` measured it on an 8-core VM that was busy with other checks. The results are of the triggers of Kestrel's 10 and Heron's 9 bugs, and of failures that the
fuzzer found (seeds from 1001): 25 at first, and 30 in the end. Kestrel kept its other nine bugs on. The neighbours were changed after the first run, on these same results.

| Builds that were called fixed | efcab87 | the first neighbourhood | b570502 |
|---|---|---|---|
| true fixes | 25 of 25 | 24 of 25; one was "still there" | 29 of 30; one was inconclusive, and is mended (below) |
| unchanged builds | not run | 0 of 25 | 0 of 30 |
| other timers, narrower and moved races | 5 of 26 | 2 of 26 | 0 of 36 |
| the bug is on in three of a replica's ten lives | 3 of 25 | 0 of 25 | 0 of 30 |
| median time for a true fix, two replays at a time | 40 s | about 100 s, three at a time, with no idle time skipped | 57 s; 188 s at most |

A last run, after that mend, called 30 of 30 true fixes fixed, none of the 30 unchanged builds and none of the 36 other timers. It passed 1 of the 30 rarer bugs, as it now and then must.

Many of those changes still fail the result itself, since a gate holds a race open. So the third row's 36 are fewer hard cases than they seem. For a bug that fires 45% of the time,
`regress --times 2` passed the unchanged build in 6 of 20 runs at efcab87, and now passes it in 0 of 20.

### What went wrong on the way

- **A nearby order was at first a missing one.** To reverse "the host moves on after the barrier's reply", we let the move go in at once. Two moves of one host at one instant cannot be put in
  order by any controller, so a true fix of Heron's `stale-barrier` was "still there". Now the message is still waited for, and then held.
- **Only waits were stretched, and not the limits on waiting for an event.** A build with a slower handshake never met its race, and was called fixed. Now every result has those neighbours.
- **A settle is a wait too.** With Heron's sweep after 0.4 s and not 1.2 s, the settle between the two moves outlasted the timer. The short neighbour now hurries its settles.
- **A long hold brings an election.** A replay whose master changes unprovoked is inconclusive, and so was every replay of one stretched neighbour. That rule now holds only for the longer ending.
- **Another bug can stand in front.** Only the first broken invariant is reported, so a switch with no master hid the black hole that came later. Once a neighbour has passed another violation,
  it judges only the invariant that it seeks.
- **A renamed message was a fix.** Heron's `thin-digest` needs a dropped message with the word "host" in it. With that word changed, nothing was dropped. We had counted awaited events and not traps,
  and one event of several was enough. Now some replay of the new build must meet what every hit of the old one met.
- **Two delays were too few.** A race whose window had moved to between 40 and 70 ms fell between the neighbours of 10 ms and 100 ms. [There are now twelve](hunting-false-answers.md#a-controller-that-winnow-had-never-seen).

### Another bug with the same violation

A neighbour keeps the result's inputs and settles, which keeps it out of most other races. For the rest there is the diagnosis. To trust it alone would turn a harm that was merely put off
into a fix, since "at once" and "by a timer" are two diagnoses. So a hit is put down to another bug only if the old build fails in that other way there too. With Kestrel's
`damping-expiry` mended and `lost-update` left in, the hurried neighbour of one result that the fuzzer had found met the second, and the verdict was *fixed*, with that named.

### Searching for where the bug has gone

An independent check still had two builds called fixed: one whose timer went from 1.5 s to 100 s, and one whose race lay between 200 and 230 ms. The longest ending was 60 s, and the delays lay a half apart.

| Option | |
|---|---|
| Put the next input in at each moment at which one of the controller's timers fires | It needs a plan for each build. Three replicas with heartbeats have over sixty such moments in a second, so it is no cheaper than a plain sweep. Not built |
| An ending of ten minutes for all | It takes twenty real minutes on a controller whose idle time cannot be skipped |
| **Endings that grow fivefold while each is cheap, and 57 delays that lie a tenth apart** | Chosen. The old build replays these only when something goes wrong on the new one, and each gets a quarter of a neighbour's replays |

At 7930d0a, `bench.false_fixes` on six of its results called all 6 true fixes fixed, and none of the 6 unchanged builds or the 9 other timers.
A true fix of Kestrel's `lost-update` took 81 s where it had taken 58, two replays at a time (one run each on a busy machine, before the longer endings were given fewer replays), and its longest ending was 300 s. How far the endings reach depends on the controller and on the machine, so the verdict names the longest.

### What still passes

A limit that has moved beyond the neighbours, such as a timer that outlasts the ending which the verdict names, or a counter that overflows at 100. We did not repeat a result's inputs to reach such counters, since three flaps of a link
are one bug and five are another. And a bug that has become much rarer. The guide says so, and the farm shows such a bug as `came-back`.

## What went wrong in the first version

- **Inconclusive replays were not replaced at first.** On a machine with a load of 144 on 32 cores, the guide's own example gave five
  hits on the old build and five "overloaded" on the new one. The two are not symmetric: a hit counts however starved the run was,
  and a miss does not. The verdict, inconclusive, was right but useless. Now they are made up for, and by default the replays run
  one at a time when the machine is busy.
- **Fisher's test alone asks too little of the new build.** Twenty hits of twenty on the old build against two clean replays gives 0.004.
  Five clean replays were then made the least. Pairs need no such rule.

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

## Later runs of the benchmark, the latest first

At `3ae1f194`, `python -m bench.false_fixes judge --changes true same false` called **19 of 19** true fixes fixed, and found the bug still there in **19 of 19** unchanged builds. It did so in all 19 false fixes that it had judged when it was stopped.
The check of a true fix took 69 to 494 s, and 151 s in the median. Three ran at once, on three crowded cores.

At `aa0846d`, `python -m bench.false_fixes judge --changes same false true` ran on fresh results of the triggers of Kestrel's and Heron's 19 bugs. It called **19 of 19** true fixes fixed, and found the bug still there in **19 of 19** unchanged builds and **20 of 20** false fixes.
The check of a true fix took 57 to 475 s, and 126 s in the median. Three ran at once, on six cores that other programs used too. Bugs that were only made rarer were not tried.

At `a7ed621`, on fresh results of the triggers of Kestrel's and Heron's bugs, `python -m bench.false_fixes judge --changes true` called **18 of 18** true fixes fixed, and was stopped before the last. A check took 61 to 298 s, and 128 s in the median.
Two ran at once, on three cores that the test suite used too. The run below came earlier.

`python -m bench.false_fixes judge --changes true`, at `b6a6f2d`, on fresh results of the triggers of seven of Kestrel's and Heron's bugs. Two checks ran at once, each with two replays at a time, on three cores that were
heavily overloaded by other programs. So the times are several times those of an idle machine, and cannot be compared with [the earlier ones](checking-a-fix.md): 30 of 30 true fixes called fixed, and a median of 57 s.

| What | Measured |
|---|---|
| True fixes that were called fixed | **6 of 7**. The other was inconclusive, since the overload spoilt every replay of its long ending. None was "still there" |
| A run at `d707d5e` under still more load, which was stopped after two checks | **1 of 2**. The other was inconclusive, also for overload |
| The time for a check that passed | 140 to 480 s |
| Checks that passed after 293 delays between inputs, as for a narrow race; after 57; with none | 3; 1; 2 |
