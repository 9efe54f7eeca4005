# Feedback did not pay

**The problem.** [The fuzzer that learned](a-fuzzer-that-learns.md) kept a way to each situation that it had reached, and spent two fifths of its time on variations of the rarest.
It also chose topologies and kinds of fault by how many rare situations they had brought. Its only measurement, three nights on Kestrel, said that it was slower than the same fuzzer without.
Three nights cannot settle that, and it was about 400 lines of code. So we measured it properly.

## The measurement

Each run had one core for 400 s, with all of the controller's bugs on, idle time skipped, no steering and no searches. It started from no knowledge.
There were eight runs with feedback and eight without for each controller, half of each on either of two machines: 5.3 core-hours and about 3,000 failures in all.
The controller's own notes say which bug each failure was. Commit 1c3e730 is the last that has feedback, which `Book.uses_feedback` switches there.

| | Kestrel, `fat-tree:16` | Heron, `fat-tree:16` | Osprey, `leaf-spine:8` | Geometric mean of the ratios |
|---|---|---|---|---|
| Core-seconds until a bug is first found, with feedback | 38 | 63 | 67 | |
| without | 49 | 52 | 80 | |
| with, divided by without | 0.78 | 1.21 | 0.84 | **0.92** (one standard error is 14%) |
| Failures of a bug in 1,000 core-seconds, with feedback | 15.0 | 11.4 | 8.2 | |
| without | 13.6 | 11.1 | 9.4 | |
| with, divided by without | 1.10 | 1.03 | 0.87 | **1.00** |

Each figure is the geometric mean over the controller's bugs. A bug that a run did not find counts as found at its end. Kestrel's `leaked-grant` was found by no run, and is left out.

Feedback moves failures from one bug to another, and adds none. It doubled `half-handshake` and `rollback-order`, which Kestrel announces with messages of its own, and it nearly halved `tenth-move`.
For the rarest bug of each controller it did no better: `lost-update` came 16 times with it and 13 without, `stale-barrier` 2 and 3 times, and `stale-reply` 3 and 9 times.

## The decision

It is deleted, with the variations, the stored sketches, the pay of kinds and topologies, the reading of log lines, and the knowledge that went from night to night.

Two things stay, since they are no feedback. The fuzzer still learns which messages follow each kind of input, and aims its holds and drops at those. And a night still counts situations, to report what it never tried.

**What this does not show.** A run of 400 core-seconds is short, though it makes about as many faults as 25 minutes did in real time. Feedback might pay over many hours, for a bug that needs six steps and announces each.
It did open such a lock in a test. None of the 22 planted bugs that we measured is of that kind: the rarest are rare because the fuzzer seldom or never makes one of their steps, and
[that was cheaper to mend directly](the-fuzzers-night.md#what-else-the-fuzzer-does-now).
