# Timing outages, and upgrading replicas

## The problem

Invariants were judged at settles, so harm that ended within `grace` was invisible. A toy that empties a switch for a second at each reconnection passed.
Five of the public bug reports that we read are of this kind, and another needs replicas of two versions.

## When to look

| Option | Why it lost or won |
|---|---|
| Follow every frame after every write | Not built. It would put a check between a controller's writes, and so change the races that are being fuzzed |
| Work outages out from the finished trace | Not built. The run could not stop at the violation, and a trace does not say when the controller had no core |
| Look once the tables have been changing for 0.1 s, or an eighth of `outage` | Chosen. Only the frames whose paths may have changed are followed, which the next settle would have had to do anyway |

Winnow's own CPU time for an event, on Kestrel with 400 switches and 120,000 events, on one core of a busy machine:

| Seed | Without the watch | With it |
|---|---|---|
| 31001 | 71 µs | 81 µs |
| 31002 | 76 µs | 74 µs |
| 31003 | 81 µs | cut off by the measurement's time limit |

The runs differ in their inputs, and the difference is within that noise. In a profile of one whole replay on 400 switches, the watch took 3% of the time. A search's replays skip the watch unless `hitless` is judged.

## What counts

The watch has a clock of its own: the controller's idle time, plus the CPU time of its busiest machine. Wall time would blame a crowded core, and idle time alone would excuse a controller that empties the tables and then computes.

**A wrong guess:** that the tables alone would show Faucet's issue 3523. They showed no outage on 1.9.39, because Faucet gets a copy of each frame of an unlearned host, and a frame that reaches a controller may yet be passed on.
Only a real frame can tell. Real frames teach a controller, so hosts send them only under `hitless`, and only when a write has taken a working path away. The summary of a run without `hitless` still misses such outages.

| One reload on `leaf-spine:4`, with `outage = 8` | 1.9.39 | 1.9.43 |
|---|---|---|
| adds a port | 4.23 s | none |
| adds an ACL, which changes the pipeline | 4.67 s | 2.15 s |

So the two targets fuzz only the first reload, and no fault after which Faucet rebuilds its tables on purpose.
They also leave out `host-move`: the first try ended in a blackhole at a host's old port before it reached an outage.
Seeds 31001 and 31002 then failed after 11 and 5 inputs. The second was minimized to the reload alone in 65 replays, and certified 5 of 5.
`winnow fixed` then called 1.9.43 fixed: it passed 7 replays of 7, where 1.9.39 failed 7 of 8. On one core, the search took 3 minutes and that check 11.
The first search was stopped at 167 replays, with two inputs. Faucet acts on SIGHUP up to a second late, so a replay with no wait at its end hit in only 2 of 4 tries.

## Upgrades

The old build's files join the target's own in a folder, and the rest of it is one field. A second target in the trace's header would have needed changes in the trace file, the farm's requests and the check of a fix.

An upgrade is not undone between rounds. Starting the old build again would blame it for not reading what the new one has stored.

At first the fuzzer mixed upgrades with other faults like any input. It then missed a toy that empties the tables as it stops, in 4 runs of 4: a replica has one real upgrade, and in the run that we read, a slow channel and a flapping link excused the outage.
Three upgrades in four now get a burst of their own.
With the same four seeds, it then found the flaw in each run.
