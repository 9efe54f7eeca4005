# Checking the invariants without following every frame again

**The problem.** The invariants are checked at every settle, hundreds of times in a run, and polled while a settle
waits. With 32 hosts there are 992 frames to follow. Following them all took 27 to 34 ms on `fat-tree:400` (285 ms with
64 hosts). Three hundred settles would then cost 9 s, which is the whole CPU budget of a 180,000-event run.

## Redo only what an edit could alter

Each step of each walk is kept at its switch, with the table lookups that it made. A flow-mod voids a step only if its
match fits one of those lookups; a port's change, only if the step leaves by that port, floods or uses a group. A walk
with a void step is made again and reuses its other steps.

`python -m bench.fabric`, CPU time, median (worst) over 60 link failures. The machine had a load of about 28 on 32 cores.

| `fat-tree:400` | 32 hosts | 64 hosts |
|---|---|---|
| from scratch | 27 ms (104) | 285 ms (359) |
| incremental, a link in use has just failed | 0.8 ms (1.0) | 1.0 ms (2.1) |
| incremental, after the rerouting | 0.4 ms (3.3) | 1.2 ms (11) |
| nothing changed | 0.002 ms | 0.003 ms |

## The wrong guess: that walks are short

The first version had one walk for each pair of hosts, and that looked finished. Then the benchmark got a controller
that floods. With flooding on every link, the first check had not ended when the benchmark was stopped after a minute.
Any flood rule on a network with a cycle would have hung Winnow on exactly the bug that it is there to report. Flooding
along a tree, which is what a learning switch does for a host that it does not know, was bad too.

Two changes mended it.

1. **A walk stops at its first loop**, since `loop` outranks whatever else it might find. If `loop` is not among the
   invariants, the walks that were cut short are finished when the next invariant asks.
2. **A long walk is shared.** One sender's frames differ only in their destination. A walk of 12 steps or more asks each
   switch on its way which other destinations would hit the same entries; those for which every switch says so take its
   result. A step that rewrites the destination, or hashes it in a select group, rules sharing out. The threshold of 12
   was not tuned: it only has to be longer than a routed path in a data centre.

| 400 switches, 32 hosts | first check | after a link failure | peak memory |
|---|---|---|---|
| a tree, a walk for each pair (`python -m bench.alternatives.unshared_walks`) | 7,800 ms | 1,600 ms | 351 MB |
| a tree, shared walks (two runs) | 220 to 400 ms | 42 to 56 ms | 66 MB |
| every link, a walk for each pair | over 50 s | | |
| every link, shared and stopped at the loop (two runs) | 180 to 195 ms | 1 to 10 ms | 61 MB |

Considered and not built: grouping frames by the masks of the tables that they visit, as Open vSwitch's megaflows do.
One learned address puts the destination into the mask, after which no two frames share anything.

## How we know that it is right

`tests/fabric/checking/test_paths.py` makes 3,000 rounds of random changes of every kind to a small network, and after each
compares the incremental verdicts, witnesses included, with a checker started from scratch that shares nothing. It also
compares which invariants are violated with a plain reading of their definitions on networkx. To see that this test can
fail, eight lines of the voiding, sharing and loop logic were broken one at a time. It caught all eight.

**Still slow:** a flood on a network with cycles that also decrements the TTL never repeats its headers, so each sender's
walk runs to its budget. On `fat-tree:400` with such a rule on every switch, the first check took 18 s and 843 MB. It
ends, and reports the violation, but it is far over budget.
