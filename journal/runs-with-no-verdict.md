# When "no violation" means nothing

**The problem.** `docs/case-studies/lone-leaf.jsonl` breaks Faucet. On 40 switches Winnow said "No violation" five times of five, and `check` said "Ready".
The trace showed why: Faucet was sending 8,000 flow-mods a second from its start to the end of the run, which came a quarter of a second after the inputs. The run had been
called settled in the middle of that, by two rules that were each meant for an odd controller:

- one that is busy for `grace` was taken to poll in a tight loop, and counted as idle from then on;
- a settle that was never quiet ended after `grace` if the invariants held. Half-built tables punt everything to the controller, so they do hold.

A third hole: with no majority connected, nothing is judged, and that passed for "everything holds" even when the controller itself had hung up, or died.

## Options

| Option | |
|---|---|
| never quiet means no verdict | replicas whose traffic is too irregular to be known for heartbeats would never get one. Not built |
| watch for all of `grace` at the end of each run | 2 s more for every run and every miss, and Faucet's backlog is far longer. Not built |
| a fast clock that runs fast only while the controller is idle | it would cure the cause at 12 and 20 switches, though not at 40. Needs a preloaded library of our own. Not built |
| **go on while it is busy or writing, and then give a third answer** | chosen. Only a settle that has already outlasted `grace` is touched |

A run goes on after such a settle, because a violation still counts: stopping would have lost all eight finds below.

| `lone-leaf`, one core, five runs | before: found, "No violation" | now: found, "No verdict", "No violation" |
|---|---|---|
| 12 switches | 2 of 2, 0 | 5, 0, 0 |
| 20 switches | 2, 3 | 3, 2, 0 |
| 40 switches | 0, 5 | 0, 5, 0 |

Those runs now take about 55 s in place of 9 to 21, since they wait out `startup`. An ordinary run takes the same path as before: 120 link flaps on the sample controller, seven times
each in turns, took 6.6 to 8.0 s before (median 7.0) and 6.6 to 7.8 s after (7.4).

## What failed

- **On the real clock, 40 switches still said "No violation".** After 100 s Faucet's own echo timer closed all 40 connections. It wiped the tables and slept until its next LLDP, and
  that was quiet. `warmup` is time since the switches connected, so it now starts again when one does, in the first and the last settle.
- **Busy and silent still looked like polling.** A controller that only thinks for longer than twice `grace` passed. Now only one that has spun from its start is excused.
- **Too many runs with no verdict are a wrong answer as well.** On one core, Winnow waits long for a heavy controller of its own. That made a miss inconclusive, so it was replaced, while a hit under
  the same conditions counted: a batch could only pass. Such a miss is now a miss, as long as Winnow waited no longer than the run itself used the core.

## The limit is Faucet's

For each stack port that comes up or goes down, Faucet rewrites the flood rules of every switch. On `leaf-spine:40` its first round of LLDP brings up 152 ports, which took about 320,000 flow-mods and 100 s on one core.
That is far longer than it waits for the next LLDP, so the ports go down again. On the real clock, with a second core for Winnow, it had sent a million messages after three minutes, and was logging `state GONE` for
links that had never failed. The work grows with ports times switches, so a stack of 100 is out of reach. A clock at ten times makes it ten times slower by its own timers, which brings the same collapse at 12 switches.

With trunks in place of a stack (`targets/faucet/trunks.toml`), it runs on `tree:100`. Seeds 2 to 4, on one core and with no host moving, each made 64,000 events in 40 to 52 s, and were judged clean.
Seed 1, with moves, found a stale entry after a move, on both clocks. That one was marked as in doubt, since Winnow had stalled for 0.3 and 1.2 s.

## A delay that fed on itself

The batching delay is learned from pauses before writes. Faucet does not batch, but its timers write now and then. A write that falls into a wait looks like the end of a pause, the delay is set to 1.3 times that, and the longer
wait catches more. Now it goes above 0.16 s only if the *median* pause is long. The last settle of a run still waits by the old estimate, since nothing comes after it.

| `leaf-spine:6`, seeds 1 to 6, 20,000 events | delay learned | all six runs |
|---|---|---|
| before | 0.014 to 1.12 s | 160 s |
| now | 0.004 to 0.157 s | 154 s |

That bounds it, and saves no time to speak of. The low end is right for what the number means. No delay can stand for a timer of a second: that is the business of `warmup`, of `wait`, and of replay's own orderings.
A violation that a timer brings more than this long after the last input of a scenario is still missed, unless the scenario waits for it.
