# Searching with a noisy, dear test

**The problem.** A trace has over 2,000 inputs, of which 2 to 12 matter. A replay takes from 1 s to 50 s, and a good
candidate sometimes misses. The same search has to run on 1 slot or 100, and on a coordinator that may be replaced at
any moment.

## No passes with a position: a belief, computed from the log

ddmin is a loop with state: a granularity and a position. Picking that up from a log means running the loop again, with
the same number of slots that it had then. So the search keeps no position. Every plan is worked out afresh from the
recorded outcomes: a chance for each part of being needed, and from that the cut that tells the most for its cost.
Replays still running are supposed to miss, which spreads parallel cuts without any notion of a round. Inputs, orderings
and switches use the same code. The price is CPU: 1 to 9 ms for each replay against the planted stand-in, if it plans
after every answer. Reading a log back involves no planning.

## Beside ddmin and picire

The ten bugs at full size, seed 31, on 8-core VMs, on the same replayer.
`python -m bench.minimizing --search S --seed 31 --jobs 8`. ddmin runs one replay at a time; its ten searches shared one
VM. It and picire get failures paired with recoveries first, shrink no orderings and earn no certificate. Ours does
both, which is some 30 to 50 of its replays.

| Search | Exact | Replays, median (worst) | Wait, median (worst) | The 10-input bug |
|---|---|---|---|---|
| textbook ddmin | 9 of 10 | 60 (130) | 190 s (capped at 1,200) | 1,428 inputs left |
| picire 21.8, 8 jobs | 9 of 10 | 94 (302) | 88 s (capped at 600) | 672 inputs left |
| ours with no guesses (`unguided`) | 10 of 10 | 123 (299) | 86 s (412) | exact, 412 s |
| ours | 10 of 10 | 78 (101) | 27 s (65) | exact, 64 s |

We expected ddmin to need hundreds of replays, and it needs the fewest. Most of these causes sit together at the end of
the trace, which is the case that halving is best at. It is the scattered cause that defeats it. And with no guesses,
our search is no quicker than picire in the median: **the threefold gain is the guesses'**.

That deserves suspicion, since the guesses were written after reading the corpus's causes. They name nothing of the
sample controller, and in the 44 traces that we looked at, every input of the cause was among the 56 most suspect. On
another controller, the truth lies between the last two rows.

With 15 replays at a time, on 30 traces, the figures are in [docs/minimization.md](../docs/minimization.md). The rules
for feeble leads below came after that run. With them, and seed 33 (all bugs on, 8 jobs): 10 of 10 exact and clean, 58
replays (108), 29 s (68), 97% of further replays. On a machine with a load of 50 to 90 on 32 cores, one medium-sized
result reproduced in only 9 of 20, one exported scenario triggered in 1 of 5, and one result showed a violation in 1 of
5 replays with its bug off. [starved-replays.md](starved-replays.md) has the likely reason.

More slots help, but far from in proportion. Against the stand-in (2,000 inputs, 4 needed, no hints; medians of 6):

| Slots | 4 | 15 | 100 |
|---|---|---|---|
| Wait | 246 s | 138 s | 99 s |
| Replays | 192 | 290 | 766 |

## What went wrong

**The cost of a replay is not its share of the trace.** The first real run opened with 40 inputs, estimated at 3 s, and
took 22. Inputs that are far apart each pay for a settle. The estimate is now learned, and the search opens with the 3,
6, 10, 16 and 26 most suspect faults.

**A long shot was tried again and again.** The miss of a cut with a 5% chance hardly moves a belief that keeps one
chance for each part. Discounting every cut that contains a missed one counted that evidence twice, and took the
stand-in from 265 replays to 369. Simply never choosing a cut under 20% gave 284, and is one line.

**A flaky bug's lucky streak.** The 70% bug hit in 10 of its first 11 replays, so every cut of its orderings looked
worse than the whole, and it ended after 337 replays with all 31. A lead that has ever missed now shares its rate with
its near kin, and the flakier the bug, the deeper a fall has to be to count. It has ended with 1 ordering in every run
since.

**A circle.** One rule asked for a large control replay, and another stopped it as too dear, over 4,000 times, until the
budget was gone. No planted bug had bursts large enough to show it; the first trace from the fuzzer did. An attempt that
has been stopped once and is asked for again now runs to its end.

**Half the replays for the topology.** That saved a few seconds, and a planted test then kept a needless switch. It is
back at 90. The 30 traces were measured at 45.

## Races that the fuzzer won by luck

The corpus's races are aimed, and their results reproduce nearly always. The fuzzer's often do not: a large lead hits in
60 to 90% of replays, and the smallest in a third. The first version went to the smallest, and then tried neighbours
until one passed 3 of 5, so certified results reproduced in as few as 4 of 20. One trace was given up because another
bug cut every whole replay short.

Now a lead that misses 9 of 16, beside a control that hits 12 of 16, makes the search demand a run of hits. Leads known
to be feeble get their batch last. And the search goes on past another bug. One run each, 8 jobs, at most 300 s, on the
traces that had been hardest, as inputs (hits in 20 further replays):

| Trace's inputs | 370 | 104 | 129 | 28 | 1,721 | 737 | 872 | 1,194 | 439 | 194 | 688 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| before | 5 (8) | 4 (4) | 3 (8) | 22 (8) | none | none | 4 (11) | 4 (11) | 5 (7) | 5 (20) | 7 (16) |
| after | 45 (16) | 4 (6) | 5 (20) | 4 (15) | 12 (20) | 24 (8) | 12 (16) | 4 (16) | none | 5 (19) | 81 (not measured) |

That buys dependability with size and time, and not always. The runs differ much from one to the next: "before" gave 34
inputs for the first trace on another try, and nothing for the second. Of the other six fuzzed traces that we tried,
five ended with 2 to 6 inputs and one was not certified. What would really help is not in the search: orderings that pin
such a race down, in place of the timing that noise happens to give it.
