# A bug is its mistake

This entry tells of the first version of the diagnosis. [The next one](one-entry-for-each-bug.md) has the current design and figures.

**The problem.** Winnow knew a bug by its witness and by the inputs that led to it. Three bugs of Kestrel have one witness, frames sent onto a dead link, and one's inputs can hold another's.
So a search [could slip from a race to a timer's bug](two-bugs-one-witness.md), and [8 of 509 duplicates](a-fuzzer-that-learns.md#the-figures) seemed to be filed under the wrong bug.
[The diagnosis](../docs/diagnosis.md) asks what the controller did wrong instead.

## What a long recording can and cannot say

We began by printing, for each failure that the fuzzer had found, every change in the fate of the witness's frame. Three things showed, and each changed the design.

- **The tables often do not show when the mistake was made.** In 6 of the first 8 failures of `damping-expiry` the timer fired among other news, or put back a link that no route needed yet.
  One failure of `lost-update` showed 0.11 s after its news, and one of `damping-expiry` 0.26 s after. No threshold of time parts those. So a course may be *unclear*, or not *certain*, and two diagnoses are
  compared for a contradiction and not for equality.
- **The controller's own words do show it.** `damped` and then `up` is the timer, and `down` and then `up` is the race, in all but [a few](#what-it-cannot-tell-apart) of 200 failures. That is luck in what Kestrel logs, so
  some figures below are also given *mute*: with the same state changes, but no longer naming their link.
- **A recording has more circumstances than its bug needs, and never fewer.** A cut can only add one by moving inputs closer together. So a hit differs if it has a race that the recording lacks, but not the other way round.

A rest is told by the testbed's own measure (a settle, or twice its patience with this controller), so the diagnosis has no threshold of its own in seconds.
It took 0.11 to 0.21 s on three recordings of 400 switches (66,000 to 144,000 records), and 0.8 s on 50,000 records of Faucet, whose frames are flooded.

Seeds below 1000 were used for design. All failures are on `fat-tree:16` (Osprey's on `leaf-spine:8`), and were measured on busy 8-core VMs or on four cores of a busy machine. "Before" is efcab87.

## Slips

```text
python -m bench.diagnosis.scripts FOLDER --seeds 0-7
python -m bench.diagnosis.collect FOLDER --subject dead-links --seeds 1000-1099
python -m bench.diagnosis.slips FOLDER                 also with --mute
```

Each failure is minimized on a build with all three dead-link bugs on, for 240 s at most. Which bug its result is, is found by replaying it on builds with one on.
The failures from seed 3000 up were fuzzed with all three on, and are labelled as [below](#duplicates). A slip is *said* if the result states its doubt.

| Failures | Build | Results | Slips | Of those, not said |
|---|---|---|---|---|
| 8 scripts that invite a slip, in both directions and from `takeover-gap` | before | 8 | 2, both from the race to the timer | 2 |
| | now | 8 | 0 | 0 |
| | now, mute | 8 | 0, and 2 needless doubts | 0 |
| 53 of `lost-update` that the fuzzer found | before | 43 | 6 | 6 |
| | now | 48 | 7 | 1 |
| 14 of `damping-expiry` | before | 13 | 1 | 1 |
| | now | 14 | 1 | 0 |

The scripts ran with the search of 8496c35. The fuzzer's failures ran with the earlier search and the new guard, and with idle time skipped, so the count of results is not the guard's doing.
With the later search, 17 of those of `lost-update` gave 15 results, of which 2 had slipped, and both said so.

**On what the fuzzer finds, slips are no rarer than before. They are now said.** In each of them the recorded race was too hard to bring back: the scenes missed, so no two hits showed the recorded mistake, and the other bug's lead stood.
The one that was not said had more than 32 inputs, and so no diagnosis; such a result now says that. One of the seven is most likely no slip, since the controller's notes blame the bug of its result.
In another set, of four failures, two slipped, and one of those [was not said](#what-it-cannot-tell-apart).

The price is doubt where there was no slip: none in 26 results of Kestrel's nine bugs, but 6 in 39 of Heron, which logs nothing of links or hosts.

**A stricter rule did no better.** If both courses are certain and differ, it counts the hit as a miss at once, for the first 200 replays of the search. That is three lines in `_is_refuted`.
On seven failures that had slipped before, each rule gave two results of the recorded bug. The one that we kept slipped five times. The stricter one slipped three times, and twice had no result at all.
The first five of those had made it look like a gain.

## Duplicates

```text
python -m bench.diagnosis.duplicates FOLDER --known 100-999 --seeds 3000-4999
```

Each failure is probed twice for the results of other failures: once with its own bug among them, and once as a bug that nobody has seen yet.

| Failures | Build | Own bug known: rightly filed | Wrongly filed | Own bug unknown: wrongly filed | Known to be novel | Replays for both probes |
|---|---|---|---|---|---|---|
| 136 with all three bugs on, seeds from 3000 | before | 62 | **4** | **5** | 13 | 14.5 |
| | now | 57 | 0 | 0 | 136 | 5.7 |
| 34 with one bug on, seeds from 1000 | before | 19 | 0 | 0 | 3 | 16.6 |
| | now | 19 | 0 | 0 | 34 | 6.6 |
| | now, mute | 16 | 0 | 0 | 28 | |

**So it was real: 4 of 66 duplicates among these three bugs were filed under another.** Two of `damping-expiry` went to `lost-update`, and one each of `lost-update` and `takeover-gap` to `damping-expiry`.
A probe replays its match at the known cause's pace, and the trace without a part of it. Neither asks how the hit came about, and the old guard looked one way only.
Now the trace, the hit and the known result must show one mistake. None in 57 does not show that the rate is under 1%; it shows that it is under about 5%.

With all three on, the label is the controller's words, which the new probe reads too, so that row alone would flatter it. The controller's own notes agree with that label for four of the five failures that were wrongly filed, and are silent on the fifth.
They disagree on 4 of the 129 failures that have a note, so some of the old 8 in 509 may have been the notes' doing. The rows with one bug on have certain labels.

A new bug that looks like a known one is now put first with no replay at all. But 14 of the 136 were also called novel though their bug was known, where 5 were before. That costs a search its place in the queue, and nothing else.

## The list

```text
python -m bench.diagnosis.grouping FOLDER/new --seeds 1000-1999 --list
python -m bench.alternatives.widening FOLDER/new --seeds 1000-1999
```

Entries, with those that mix two bugs in brackets:

| One entry if they have the same | Kestrel, design | Kestrel, fresh | Heron, design | Heron, fresh | Osprey, design |
|---|---|---|---|---|---|
| *results, bugs* | *38, 9* | *28, 9* | *29, 8* | *39, 8* | *6, 2* |
| form, as before | 10 (0) | 11 (0) | 19 (0) | 21 (0) | 6 (0) |
| harm, news and course | 8 (1) | 8 (1) | 18 (0) | 12 (2) | 4 (0) |
| those, and the first circumstance | 10 (0) | 10 (0) | 19 (0) | 16 (0) | 5 (0) |
| circumstances alone, where there is a fault | 10 (1) | 11 (0) | 14 (1) | 11 (2) | 4 (1) |
| **pattern** | 11 (0) | 11 (0) | 16 (0) | 16 (0) | 5 (0) |
| pattern, joined by any swap of the news that fails | | 11 (0) | 15 (0) | 13 (1) | 5 (0) |
| pattern, joined by a swap that fails in the same faults | | 11 (0) | 16 (0) | 16 (0) | 5 (0) |

**The aim of 1.25 entries for each bug is met on Kestrel (1.2) and missed on Heron (2.0, from 2.6).** Osprey has too few results to say: its searches took 4 to 8 minutes each, or ran out of time.
These are a few results for each bug, and no night has been run. A night has hundreds, and more roads, so its list will be longer. After we had seen the fresh results, the pattern was changed twice, both times to split more.

The first circumstance alone does as well as the pattern here. We kept the whole set, since the lists that are short of it mix bugs, and the next controller will have more bugs that differ only in when they strike.

**Widening by experiment did not pay, and is not in the product.** It swaps a result's news for a link's failure or a host's move, and runs that on a build with all bugs on, three times at most.
Few swaps fail: 6 of 39 results had one. Where any failing swap joins two entries, Heron's list shrinks by three, and one entry mixes two bugs, because a swap had become the trigger of another bug.
Nothing in the run shows that. Where the swap must fail in the same faults, it joins nothing that the pattern had not. Swapping the fault needs no experiment: the search already rewrites faults, and the pattern names them by their effects.

What is left of Heron's splitting is mostly of two kinds. `cached-trees` does three kinds of harm after three kinds of news. And all four entries of `retired-group` are results that kept needless inputs or a switch's reboot in place of a link's, since it needs a wait of 4 s.

## What it cannot tell apart

- **A race with an update that a timer set off.** In one failure of `lost-update`, the damping had just run out when the link failed. That looks just like `damping-expiry`, and the search went there without a doubt.
- **A link that comes up and fails again during a takeover** has the words of `lost-update`, and twice the notes blamed `takeover-gap`. Forms listed "three changes to one link" as one bug whatever else happened. Patterns keep the takeover apart.
- **Osprey's `late-watch`** once had the result "a host moves twice while a message is held", which has the diagnosis of `stale-reply`'s trigger. With both bugs on, that would be a mixed entry. Its form was the same too.

## Wrong guesses

- **That the history of a link is its own ups and downs.** Of 7 searches of `lost-update`, two still slipped to `damping-expiry`, though both said so. In both, the earlier change of the race was the reboot of a switch at the
  link's end, which the scene left out. And a long scene can be damped where the recording was not, so the last two changes are now replayed alone as well.
- **That a new generation id is a takeover.** Heron uses a new one whenever it claims a switch that has come back.
- **That the controller's notes can label failures.** Kestrel notes a bug only if its harm is there 0.3 s later, so a third of the first failures had no note, and those are the hard ones.
  The bench records with one bug on, and replays with all three.
- **That a scene is small.** A probe put its hosts in place by replaying their earlier moves, which took a quarter of the scenes past 32 inputs, where hits are not diagnosed. The hosts now start there.
- **That whatever is undone had an effect.** A release can end a hold that caught nothing, and a probe tripped over that. Building the guard for every trace at hand found no more of the kind.

## What is left

1. **Run a night.** Nothing here was measured on one, nor on 400 switches but for the cost. The Java target was not looked at, so it is a fair test.
2. **Give the night back to the fuzzer.** Failures that wait still cut the fuzzing back (`fuzzers_allowed` in `night/pace.py`), and each is still searched in the end. A probe now says in no replay whether a failure can be of a known bug.
   So the next step is to count only the novel ones there, and to search a sample of the rest. That needs a final state for a failure that was never examined, and a large farm to judge it.
3. **Steering** still goes by a result's inputs (`minimize/causes.py`), and so round one road at a time. A pattern could drive it: leave out this kind of news while this circumstance holds.
   Causes and probes stay until then, since a diagnosis alone cannot make a duplicate.
4. The probe's other test for novelty, replaying the suspects without a kind of input, found 16 of 170 unknown bugs, where the diagnosis finds all. It should go if it does no better on a controller that logs less.
5. The list is still ordered by the count of failures, and not by how unlike its entries are.
6. When no replay shows the recorded mistake, the search settles for the other bug and says so. Refusing that bug does not help, so what is needed is a better way to bring back a race that was won by luck.
