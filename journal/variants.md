# One bug, many shapes

**The problem.** In [a night of 500 campaigns](figures-of-the-first-version.md#a-night), 286 results of eight bugs made 110 groups, since
[two results were one bug](grouping.md) only if they had the same shape. The crash alone had 63.

## Why one bug's results differ

We read all 110 shapes. Nothing volatile was in them: each bug had one violation, and the crash had one stack in all ten traces that we opened.

- **Which message was held or dropped** to win the race. The crash needs a link to fail in the middle of a handshake, and stalling nearly any of its messages makes room for that.
- **Other true roads.** A switch is cut off from its master by a reboot, or with its channel. A link fails by itself, or with a switch.
- **Inputs that only made the timing right**: a master that is cut off slows a commit down, and so does another link's failure, in `lost-update`. The search
  ended with "no single input can go" on 20 of that bug's 31 results. Few have the same extras, so the groups grow with the failures.

## The rule

A new shape joins an earlier bug if one does all that the other does, and the harm is the same ([the details](../docs/morning.md)).
Containment alone was turned down before, because a link that flaps twice contains one that flaps once. What is new is to ask first what was done *to the thing
that is hurt*, and to let results differ only elsewhere. Where that says little (fewer than three steps, and no stack), only holds may differ: "link down"
is contained in nearly everything.

## Figures

The rule was made from that night's shapes, and from 21 results of seeds 41000 to 43007. These are of fresh seeds, each run with one bug on:

<!-- not run: it takes an hour -->
```sh
python -m bench.morning.found -o found --topology leaf-spine:8 --events 50000 --first-seed 44000 --count 51 --jobs 4 --max-seconds 300
python -m bench.morning.found -o found --bugs lost-update lost-update lost-update takeover-gap --events 80000 --first-seed 46000 --count 15 --jobs 4 --max-seconds 300
python -m bench.morning.found -o heron --controller heron --topology leaf-spine:8 --events 20000 --first-seed 45000 --count 44 --jobs 2 --max-seconds 300
python -m bench.morning.grouping found
```

They had six cores of a machine with a load of 35 to 160, so **the sample is small**, and half of Kestrel's results were cut short by the budget. Ten of its 39 findings, and two
of Heron's 19, got no result. Each cell is the groups, and those that mix bugs: the median of 100 orders of arrival, with the range.

| One bug, if they have the same violation and | Kestrel: 29 results of 7 bugs | Heron: 17 results of 5 bugs |
|---|---|---|
| nothing else | 7; **1** | 7; 0 |
| kinds of input | 25; 0 | 10; 0 |
| shape (as it was) | 28; 0 | 11; 0 |
| shape, but for holds | 24; 0 | 11; 0 |
| one contains the other's inputs | 11 (10 to 12); **1 (0 to 3)** | 10; 0 |
| **shape, or one is a variant** | **14 (14 to 17); 0** | **10; 0** |

| Kestrel's bug | Results | Groups before | Now |
|---|---|---|---|
| `half-handshake` | 10 | 10 | 1 (1 to 2) |
| `lost-update` | 6 | 6 | 2 (2 to 4) |
| `assumed-master` | 3 | 2 | 1 |
| `damping-expiry`, `stuck-handover`, `tenth-move` | 3 each | 3 each | 3 each |
| `rollback-order` | 1 | 1 | 1 |

All 67 results together, with the tuning seeds and planted causes, mixed no bugs in any order. Faucet was not tried.

The planted night was run again with fresh seeds (`bench.morning.night -o night --first-seed 52000`): its 200 results of ten bugs make 10 groups, none mixed.

**For the fuzzer's findings that is two groups for each bug, and not one.** It cures the bugs whose groups grew without end. It does nothing for a result that has needless steps on the hurt
thing itself, nor for a bug that shows as several violations, nor for short causes, which most of Heron's are. Heron's crash prints no stack.

**The large night** could not be sorted again, since only its jobs' records were kept. With gists estimated from those, its 110 groups became 18 to 21 in six orders, and
the crash's 63 became one. That is the data that the rule was made from.

## Wrong turns

- **That estimate mixed two bugs.** One `lost-update` had flapped its link twice before a failover, and went under `damping-expiry`. They differ in when the controller writes the bad
  entry, which the records did not show. So that is now part of the harm. In real results it wrote at most 0.05 s after the last input for the one, and 0.15 to 1.05 s for the other, but once, in a result of 13 steps, 0.06 s.
  The mixed case, recorded again from a scenario, had another harm than `damping-expiry`'s results in six runs of six. The two could still meet if the timer fired just after the last input.
  Before that we tried the wait at the end of the result's replay, but a bug with no timer had one too.
- **Ordering results by their clocks.** The first version did, and an independent check showed that a slow write or a skewed clock could then rename a listed bug, or join two. The ledger's own
  order is the same for all, so each shape is now filed once and for good. With the clocks went a rule that a fixed bug takes no new shapes: it needed an order across two logs.
- **Comparing a new shape with every bug** took 27 s for 3,000 unrelated shapes with one harm. Only the plainest eight now take variants.

## What it can hide

A second bug that needs all that a first does and more, with the same stack or the same three steps. We know of no such pair in our controllers, so the figures above say nothing of how often that is.
That is why `winnow fixed` replays a bug's other shapes: mending the first bug is the one experiment that tells them apart.
