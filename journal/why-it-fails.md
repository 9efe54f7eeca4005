# The page that says why it fails

**The problem.** Tried as a new user would, the pages led to the faulty mechanism for three of eight bugs. They told what was done and what broke, and
drew the messages between. But the deciding value was often cut off or in hover text, the controller's log was elsewhere and had no times, and nothing said
what *should* have happened.

## Log lines

A trace kept only the last lines of each replica, as one text. Two ways to give them a place:

| Option | |
|---|---|
| a record for each line | every reader of records must learn to pass over them, a replay could come to wait for one, and a chatty controller doubles its traces |
| **an attachment of the last 2,000 lines, each with the position of the next record** | kept. Nothing but the page reads it, and it is bounded. A minimal trace fits whole |

## What to compare

We first meant to diff the two runs' lists of events. Reading two *failing* replays of one result side by side ended that idea: they have other leaders, other random
paths and their FLOW_MODs in another order, so most lines differ. What is kept compares counts of like events after each input, and uses the certificate's five replays as a
filter: what varies among failing runs cannot be what makes them fail.

The first pages, of eight bugs of Kestrel and Heron, showed what was still wrong:

| Seen | Cause | Change |
|---|---|---|
| the top differences were ARP probes and reads of tables | the replayer calls a poll "real" when it follows a real message, which suits a gate and not a reader | a type that is ever periodic is so throughout, but for a handshake and for what an input caused. Reads are not compared |
| five of six differences were lines of a traceback | | the traceback has its own place, and is left out of the rest |
| "without step 1" was shown first, and all of step 3 was *extra* | with the switch never down, its coming up does nothing | runs in which every input still has an effect come first, and then those that show something *missing* or *different* |
| a message that only changed sides of an input was *extra* | in some failing run a late copy fell on the other side | its twin is looked for in the neighbouring step of the passing run alone |
| the master's FEATURES_REPLY was drawn 8 ms early | it had joined the wave of a backup's | a handshake is never one wave across replicas |
| an update was a line of route numbers | | lists of numbers give way to the words around them |

The passing run of a race is usually the one in which the input comes too *early*, since that is what dropping an ordering gives. The one in which it comes too late would often
say more, but the search has no reason to run it, and the page runs nothing.

Beside etcd, whole rows were HTTP headers, base64 and hex. Headers are dropped, base64 that holds text is decoded, and binary with no word in it is given by its size.

## Ids and clocks

Hiding every long number was the obvious rule, and it hides the one value that explains a bug of gossip: a digest that stays the same when it should change. So a value is hidden only
if it is the time of day, a long random word, a long number that is called an id, or another in most repetitions of its message. A heartbeat is shown when what is left of it changes.

## The diagram

It was one SVG, 1,100 units wide, with each label cut to the room left of its arrow. Nothing in an SVG wraps or unfolds without a script, and the page of `winnow report` has none. Each
row is now a line of HTML with a narrow strip of lanes beside it. Text wraps, folds are `<details>`, and it fits 390 pixels.

## The blind measure

`python -m bench.morning.blind` makes numbered pages with the planted bugs' names struck out. The pages were developed on `lost-update`, `half-handshake`, `assumed-master`, `stale-retirement`,
`leaked-grant`, `stuck-handover`, `thin-digest` and `late-sweep`, on Osprey's `early-repair` and on a loop of Faucet's. So the measure takes none of these.

Its ten are `takeover-gap`, `tenth-move`, `cached-trees`, `single-claim` and `torn-write` as the fuzzer found them, and `damping-expiry`, `rollback-order`, `retired-group`, `early-move`
and `spent-guards` from their scripted triggers. The fuzzer's traces of three of those were not minimized in the four minutes on one core that each was given.

One thing was changed after a look at these pages, because it was false. A result with no ordering said "timing does not matter", also when its two inputs go in at one instant and that is the
whole race.
