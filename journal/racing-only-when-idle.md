# A clock that races only when the controller is idle

**The problem.** On one core, whole traces of three-replica Faucet came back 10 times in 60 (20 failures from seeds 100 to 135). We expected to find an order
that the gate had got wrong. The recordings showed something else: the replicas changed their stack's root again and again *before the first input*. Start-up took
10 to 122 s. Five runs of 36 never got as far as an input, and one replay flooded with a million messages.

`speed = 10` makes the processor seem ten times as slow, and three replicas share it. They missed their own LLDP timeouts, declared links dead, reprogrammed every
switch, and so fell further behind. Most of those failures were Winnow's doing.

| Option | Why, or why not |
|---|---|
| A lower speed on one core | Every timer takes longer too, and a hit already sits out 8 s of `grace`. Not measured |
| libfaketime's rate switched between 1 and 10 | A sleep is scaled when it begins, which is always while the process is busy. And a process that sleeps through a switch drifts from the others. Not built |
| An offset that Winnow steps back after busy spells | Time would go backwards. Not built |
| libfaketime following a file's modification time | Tried. It keeps only whole seconds |
| A preloaded library of our own | Winnow would need a compiler. Not built |
| **A frozen time in a file, which Winnow advances** | Chosen. Ten times as fast while all are idle, and at the real speed otherwise. Asking the time costs 2.5 µs and not 0.5 |

Winnow's own clock is the controller's divided by `speed`, so a `wait` or a `grace` always buys the same number of the controller's seconds. A run is then a run at
the real speed with its idle time cut out.

| On one core of a VM, tuning seeds | Always fast | Fast when idle |
|---|---|---|
| Failures whose root moved before any input | 12 of 20 | 0 of 28 |
| Runs that never reached an input | 5 of 36 | none seen |
| Whole replays that hit | 10 of 60 | 22 of 69 |

A run takes about twice as long by the wall clock as by its own.

**It is not the default,** because under a frozen time libfaketime 0.9.10 returns at once from a sleep until a given moment, and Python's `time.sleep` is one. Of the sample
targets, only `three-replicas.toml` asks for it.

**This changes what the fuzzer finds on that target,** so its figures before and after are not of the same failures. It did not make them easy: what is left is Faucet's real
bug, which mostly hangs on a randomized timer ([one causal graph](one-causal-graph.md#why-faucet-misses)).
