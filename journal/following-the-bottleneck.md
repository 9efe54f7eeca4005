# Following the bottleneck

**The problem.** Forty traces on 600 workers must be certified in 5 minutes, and nothing had run on more than twelve
machines. So each task was first made to say where its time went, and `bench.waits` follows a job's wait back from its
end, one task for each round. That chain is an approximation: a task is taken to have waited for the last answer before it.

The figures are in [another entry](figures-of-the-first-version.md). This is the order in which things were found.

| What the picture showed | What was done | |
|---|---|---|
| Each worker took a second to load a trace, and changed job for 40 to 60% of its tasks | the trace is studied once; a spare child waits; speculation stays with its job | 4.8% of the time outside replays, then 2.5%, with 40 traces on 100 workers. [More](cost-of-a-replay.md) |
| Misses took longer than hits | a miss waits for timers no longer than the smallest hit did | [the same](cost-of-a-replay.md#misses-that-took-longer-than-hits) |
| Wide rounds cut almost nothing | bold cuts that cross | 12 to 32% off the wait at 15 slots or more, in simulation. [More](wide-rounds.md) |
| The slowest job was offered a fortieth of the idle workers | jobs that are done come last | [the same](wide-rounds.md#on-the-farm) |
| A plan took 5 ms | sets as bits, and a memory for each lead | [More](what-an-attempt-costs.md) |
| A rare bug waited for the whole flood | probes | [More](floods.md) |

## What we guessed wrong

- **That the target would be the hard part.** The first rehearsal, 7 traces on 100 VMs, took 46 s. Nothing failed
  on the way from 100 workers to 600, and with the same work for each worker the wait was the same.
- **That long replays dominate.** Once the guesses hit, none is run to its end. The fixed costs of short ones dominate.
- **That the tail would be stragglers.** On machines that differ twofold we expected to have to race them. The tail was the flaky bug,
  and the bug whose violation comes 2.2 s after its last input. Racing was not built.

## What is left, and why

Of the slowest job's 80 s, 57 are start-up and the wait for `grace`. Three ways to cut those were weighed, and
[all lost](cost-of-a-replay.md): a shorter `grace` found a sound controller guilty, two replays to a core made each 70%
slower, and a controller that is started ahead of time is started with no attempt on record. With a fourfold margin
on the target, none was worth a weaker answer.

The picture shows the next thing. From 50 s on, that job had one replay running for two rounds, while it shortened a
gap, with hundreds of workers to spare. Those steps could be tried side by side.

In one recording the flaky bug's cause has a single ordering, so when it fails its batch there is no neighbour with the same
inputs to try, and the result gets a harmless fourth (9 of 34 searches). Its variants with gaps had hit, and could have been tried first.

A client whose coordinator freezes in the middle of an upload waits out its whole timeout: we take that to be the 27 s that
the slowest acknowledgements took in the runs with losses. It was left, since an early retry sends a large trace twice.
