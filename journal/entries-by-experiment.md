# Entries by experiment

**The problem.** Nine minutes on 600 workers listed Kestrel's 10 bugs as 37 entries. The ten largest were the ten bugs. Of the other 27, 16 were results in doubt, and 11 were `stuck-handover` by other inputs.
[More fields in the diagnosis](one-entry-for-each-bug.md) had twice failed to shorten that tail.

## A second search for a result in doubt

Such a result had an entry of its own, so that the recorded mistake could not be muted with the bug that the search had slipped to. That made one entry do two jobs. Now the result goes under the bug that it shows, and the trace gets a second job.
That job is an ordinary failure, so the queue, the duplicates and a night's verdict needed no new case. It is created before the first is shown as done.

- **It rules out a mistake, and not a pattern.** With only the pattern ruled out, any needless fault that changes the pattern would seem needed. That was reasoned, and not run.
- **Two old rules would have hidden the failure again.** A duplicate followed any result of its own trace, and a result made its first guess a known one. Neither holds now for a result in doubt.
- If the second result is in doubt too, the failure stays unsorted. There is no third search.

## A walk

The plan was to walk a new result to each known one, one edit at a time, with every step failing. We gave that up on paper:

| Edit | Why it can join two bugs |
|---|---|
| add the other result's inputs, and then take one's own away | every step holds a trigger, so it joins any two |
| swap one input | "kill the master, fail a link" and "lose a report, fail a link" are one swap apart, with no step between that could pass. [A swap has mixed two of Heron's bugs](a-bug-is-its-mistake.md#the-list) |
| leave inputs out, at the same pace | the search has tried that |
| leave inputs out, and change the timing | five flaps of a link hold the three of another bug |

What was built is the last, with guards. Only faults and other things' changes are left out. The harm must be one that the controller wrote, since all oversights leave the same stale routes. The two racing changes must be in one burst, under one master.
With the faults kept and the second change put off, the run must pass. The walk aims at no known result, so its cost does not grow with the list, and the order in which bugs are found does not matter.

We scripted 12 ways to put a fault beside the two moves of `stuck-handover`, on a build with all bugs on. Seven made the loop, and six of those came back in a replay. They had four patterns.
We walked one trace of each of the three surplus patterns. All three arrived at the plain race, in 5, 5 and 6 replays.
We then minimized five of the six, three of them to a limit of 50 s. Four results kept their faults, and each of those walked to the plain race in 5 replays. None of 38 results of fuzzed failures, of Kestrel and Heron, called for a walk.

To drop the faults from the pattern of every such harm would cost no replay. We did not, since it would also join a loop that needs its fault to one that needs none.

**Our own material did not have this tail.** Half an hour on two or three busy cores gave about 30 results of Kestrel's fuzzed failures. Its eight loops had one pattern, and two results were in doubt. So that the eleven entries were such faults is an inference.

## Two mistakes in the diagnosis

Thirteen results of Plover, each from a build with one bug on, had three patterns, and **the largest held three different bugs**.

- Plover's master claims its switches anew each second, with its clock as the generation. Every failure was so "during a takeover", which outranks all other circumstances. Renewals by one master now do not count if they outnumber the faults that could explain them.
- A result that repeats counted the changes of its earlier rounds, and so had "a long history". Four of the thirteen had that pattern. Only the last round counts now, unless the result is in doubt.

Diagnosed again, the thirteen have **seven patterns for three bugs, and none is mixed**. That is no fresh figure, and it is far from one entry a bug. But a hidden bug is worse than a spare entry.

## A rare look-alike in a flood

A duplicate stayed unsorted if the results that explain it were of two bugs. In a flood, one result of a look-alike so made 46,000 duplicates unsorted. They now stay filed if nine in ten of twenty or more results agree. The rare bug has its own entry, and only its count is too low.

## Nights, which were too short

Three nights of Kestrel, of 1.8 minutes each, ran one after another on one farm of 27 workers on 32 cores (`bench.nightly`, seeds 31100, 31200 and 31300). Old and new took turns. That is 2.4 core-hours each, where the tail had taken over 20 to show.

| After the first, second and third night | `7fcf29cb` | `49fdb9cf` |
|---|---|---|
| Failures | 263, 684, 1,144 | 283, 668, 1,061 |
| Results | 4, 7, 12 | **3, 5, 10** |
| Results in doubt | none | 0, 0, **3** |
| Entries | 4, 6, 9 | 3, 4, 6 |
| Bugs among those | 7, and one entry of no one bug; none mixed | not known: the check was cut off at its time limit |

**This shows no gain, and the aim of 1.25 entries a bug is not shown to be met.** The new list is shorter, but it has at most six bugs against seven. The two commits also differ in the search, the fuzzer's faults and the night's scheduling.
The old list's surplus was a second entry of `lost-update` and an unexplained one. Neither was in doubt, and a walk leaves stale routes alone. Heron, Osprey and Gannet had no night. Four early results of Osprey's `inherited-key` had three patterns.

## What is left

A bug that does several sorts of harm still has an entry for each, as do the stale routes of one bug under different faults. We found no experiment that tells those from two bugs, short of a fix. To join them by a guess would let one bug's mute or ticket cover another, which is worse than a second entry.

`test_one_bug_that_does_two_sorts_of_harm_has_one_entry` shows it on a real farm, with one wrong line that ends a thread in one trace and the program in another.
