# An idle farm

## The problem

An idle farm of `winnow up` took 0.5 to 0.8 of a core, which is much of a machine with two. [An earlier try](uploads-that-keep-up.md#what-the-stores-spend) found the profile flat, halved some rates, and gained a tenth.

The profile was flat because the cost is not in any function. The kernel's `schedstat` showed the six ledgers being woken 730 times a second, for 340 µs each, although a heartbeat handled in a warm process takes a fraction of that. Each of some twenty duties slept for a period of its own, so nearly every one found the caches cold.

| Who polls, in a farm of six stores and three coordinators | Each second |
|---|---|
| Voters greet each other | 75 calls |
| Stores and coordinators ask for reports, over HTTP | 78 calls |
| NATS's routes are probed | 144 deliveries |
| Blob servers are asked for their stock | 48 calls |
| Blob servers look at their 256 folders, there or not | 7,600 `stat`s |
| The scrub wakes for one folder | 77 times |
| Coordinators' timers, a third of them uvicorn's and the watch for overload | about 200 |

## What was changed

One run of 10 s after each step, on three cores of a busy host, with two workers.

| Cores | Ledgers | Blob servers | Coordinators | NATS | All |
|---|---|---|---|---|---|
| Before | 0.25 | 0.14 | 0.10 | 0.06 | 0.55 |
| The stores' duties fall due together (`runtime/ticks.py`); reports of a serving store go over a WebSocket; absent folders are skipped; the scrub takes its short rests together | 0.12 | 0.06 | 0.09 | 0.05 | 0.32 |
| So do an idle coordinator's; uvicorn's loop is replaced | 0.12 | 0.06 | 0.06 | 0.04 | 0.29 |

The parts of a row were not measured by themselves. With TLS and three workers, `python -m bench.farm.costs --tls --seconds 0` gave **0.35, 0.34 and 0.32 cores, against 0.65, 0.68 and 0.52** in turns. So the aim of 0.2 is missed.

No limit on a silence has changed. A few periods have, so that they meet the others: greetings go every 0.5 s in place of 0.4 s plus a round trip, against a limit of 1.5 s. A coordinator tries the blob servers each second and not twice, for its `/health` only, since every upload checks them itself. A well store looks at its own state four times a second and not five or ten.

A coordinator that has jobs sleeps as it did, since a tick that has run long would leave no pause before the next.

## What stands in the way of 0.2

What is left is the messages themselves: about 400 a second, which comes to 0.7 ms for each. Fewer would take slack from the limits of 1.5 and 2 s, on just the slow machines that this is for. The next step is one message for each pair of stores, carrying the greeting, the report and the stock. That changes the stores' protocol, and with it how a store finds that it has gone back in time, so it was not begun.

A farm whose 256 folders all exist gains nothing from skipping absent ones.
