# Races that timing alone does not bring back

## The problem

A planted race has to fire in nine runs of ten from a scenario, on a loaded machine or on one core.
It must also be hard: if replaying the recorded delays brings it back, it tests nothing about
causal replay. A wide window gives the first, and a narrow one the second.

`python -m bench.triggers --variation timed` measures hardness. It records a bare trigger, puts the
time that each `after` took in its place, and runs that.

## What we tried

The first windows were jittered timers: 3 to 8 ms for a backup to write an update, 4 to 15 ms in the
middle of a handshake. We guessed that timing alone would hit about a third of them. It hit two
thirds, since a window was about as wide as the jitter of its start.

But a window need not be wide to be hit by `after`. If it closes with a message that has to pass
through Winnow (an acknowledgement, a port description), an input that is applied as soon as the
opening message is seen always gets there first, however loaded the machine. So the timers inside
the windows went down to 1 to 3 ms, and the handshake's jitter moved to before its window.

Runs of 20 that fired by timing alone, on `leaf-spine:16`:

| Race | Wide windows (load 54) | Narrow windows (load 29) | Again, later (load 92) |
|---|---|---|---|
| takeover-gap | 1 | 2 | 1 |
| lost-update | 14 | 10 | 5 |
| half-handshake | 13 | 2 | 3 |
| stuck-handover | 15 | 16 | 14 |
| leaked-grant | 14 | 12 | 5 |

stuck-handover stays easy: its window is a whole batching delay. At first that delay began as the
flow-mods went out, and at 400 switches the trigger missed 2 of 20 runs; our guess is that Winnow
was still reading the flow-mods when it ended. It now begins when their barriers are answered,
which is also what make-before-break means, and the trigger fired in 60 of 60.

## One trigger, two bugs

With half-handshake off and the others on, its trigger set off lost-update in 10 of 20 runs. The
neighbours of a rebooted switch report their ports at once, so its links were in an update just
when the aimed failure came. We had checked each trigger only with every bug off, and the
minimizer's benchmark found it. A link now waits for both of its ends before it is called up (0 of
40), and each trigger is tested against the nine other bugs.

## The flaky bug

It must fire about 70% of the time whatever the order of events. A call to `random` would be no
logic error, so it is hash order: three keys are undone in the order of a set, and the replica
survives only if a certain one comes first. That is two in three; it fired in 97 of 150 runs.
