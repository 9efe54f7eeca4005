# One entry for each bug, and the night for the fuzzer

**The problem.** [The first diagnosis](a-bug-is-its-mistake.md) was added beside the old ways of knowing a bug, and replaced none. The farm still probed every failure by replay, and searched most of them in the end,
so that 12 to 14% of a night went to fuzzing. The list had 2.0 entries for each of Heron's bugs. A search slipped to another bug 7 times in 48, once without saying so, and doubted 6 of 39 results that were right.

Now one diagnosis does all of it, and causes, probes and grouping by shape are gone. Their benches (`flood_orders`, `other_probes`, `forms`, `other_groupings`, `diagnosis.duplicates`, and `found`, `grouping` and `probes` in `morning`)
went with them, and last ran at 422eb5c. Seeds below 1000 were used for design.

## The figures

These are rehearsals, and no full night. Each ran on one VM of 8 cores with 8 workers, and at a load of about 30. To give the searches as many results as a long night would, fuzzing's share was cut to 0.3 by hand.
No run of 500 campaigns has been made.

```sh
python -m bench.nightly kestrel16 --minutes 22 --workers 8 --seed 2301 -o out/night     # and heron
```

| At 506f499 | Aim | Kestrel on 16 switches | Heron |
|---|---|---|---|
| Entries for each real bug | 1.25 | 1.12 (9 for 8) | **1.33** (8 for 6) |
| Entries that mix two bugs | none | none | none |
| Unexamined failures under the wrong bug, in a random sample | 1% | 0 of 85 | **5 of 76** |
| Planted bugs listed | all, in an hour | 8 of 10 | 6 of 8 |
| Failures; results; results in doubt; unsorted failures | | 377; 27; 1; 35 | 402; 21; 0; 59 |

Kestrel's surplus entry is `tenth-move`, which once leaked to another tenant. From a bug's first failure to its result took 116 s in the geometric mean, and 884 s at worst.

Heron's night led to three changes: it takes two results to file a duplicate, a write that does the harm is a trait, and a lost role request counts however long ago it was.
Sorted again, the same night has 7 entries for 6 bugs, and none of 34 sampled failures is misfiled. But that is no fresh figure, and it has a price: 233 of the 402 failures now stay unsorted, since several bugs had only one result.
The very first night of Heron, with the first draft of the pattern, had 11 entries for 7 bugs, and 4 doubts in 20 results.

**With the shares as they are shipped,** a night of Heron of 14 minutes (seed 2801, at a4e93fb) gave **69%** of the workers' time to fuzzing, against an aim of 70%. It had 6 entries for 6 bugs, none mixed, from 9 results. None of 48 sampled duplicates was misfiled.
So short a night has few results, and 351 of its 416 failures stayed unsorted.

**Osprey had no result in 20 minutes** on such a VM (seed 2601). Its five searches had cut their traces to between 2 and 16 inputs, but most of those hit too seldom on so busy a machine.
On OVN, a night of 9 minutes (seed 2701) had two results, with one road and one title.

**A controller that we had not seen** had 4 entries for 3 bugs after 9 minutes on 4 workers (seed 2401), and no doubt in 19 results. One result of a race was listed as a road of a timer's bug, which is mended.
That controller is not in this repository.

**A flood.** Behind 767 to 1,000 duplicates, a new bug had its result after 19 s if it looked different, and after 38 and 57 s if it looked the same. On an idle farm it took 11, 33 and 19 s. The traces were of medium size, and not of 400 switches.

```sh
python -m bench.flood --workers 8 --size medium --recordings 14 --others stuck-handover --seed 2501
```

**Slips.** `bench.diagnosis.collect` made failures of Kestrel's dead-link bugs from the seeds 5001 to 5090, and `bench.diagnosis.slips` minimized them with all three bugs on, at 5a3224a, on a busy machine.

| Recorded | Results | Slips | Slips unsaid | Needless doubts |
|---|---|---|---|---|
| `damping-expiry` | 6 | 0 | 0 | 0 |
| `lost-update` | 16 | **3** | 0 | 1 |

So slips are no longer silent, but **they are no rarer than before**: 3 of 22, against 7 of 48. On the 15 failures that were used for design, only one is left. Two of the three fresh slips are races with an update that a timer had set off.
In the third, neither the scene nor any aimed variant of it won the race.

## Slips: the race was not too hard, it was set up wrongly

The first journal blamed the slips on races that were too hard to bring back. We replayed the scenes of 19 failures of `lost-update`, and read the controller's log in the replays that missed. There were two causes.

- **The race was won, and the harm did not show.** The controller believed in the dead link, but its routes are sticky, and the small network had an equally short way round. The network is now picked so that the way round is longer,
  also where a switch at the link's end reboots. Three scenes went from no hit in 8 replays to 5 of 5. Every search gains from that, and not only a scene.
- **The race had been won inside the controller,** between its reading of a change and its first message. No order of messages records that. So the last change is now aimed at each gap between two messages of the answer to the change before.
  One of those variants hit at its first replay in each of five scenes that seldom or never hit as recorded.

**The silent slip** was a failure 5 ms before the end of a link's damping. Its harm showed 0.7 s later, out of silence, and the controller logged `damped` and then `up`, all just as in the timer's own bug. What differs is *when* it logged `up`:
in its answer to the failure, and not after a rest. The diagnosis now keeps that. The search still slips on this trace, which holds both bugs within milliseconds, but the result says so.
One of 25 true failures of the timer's bug looks the same, and gets a needless doubt. With a controller that logs nothing about its links, this slip is still silent.

**Needless doubt** came from one rule: the recording is unclear, so the result may be anything. Now there must be another explanation in sight, which is a race in the recording where the result needs a timer, and no replay of the scene that confirms the timer.
Hits of more than 32 inputs are diagnosed too, so size is no reason for doubt any more.

## The farm: a first guess travels with the trace

Something has to read a trace before the farm can know that it is new. There were three places to do that.

| Who diagnoses | Cost for 1,000 traces of 400 switches | |
|---|---|---|
| a worker, as a task | about half an hour of workers, and several writes to the ledger for each | a new bug waits behind that |
| the coordinator | about 8 minutes of its one core | it would have to parse records from anyone |
| **whoever records the trace** | half a second each, when the run has failed | an older trace has no guess, and is always minimized |

Those costs are estimates from the time of one diagnosis; only the last design was built.

**A first guess is compared with other first guesses, and never with a result's diagnosis.** In a long run of Heron, the timer of `late-sweep` nearly always fires in the middle of other work, so that its first guess says "answered wrongly" where its result says "a timer".
Comparing the two kinds would make every such failure new for ever. So a result only says *which traits of its own first guess* were needed, and it explains the failures that have those. It then always explains its own trace.

**A result explains only its own build.** That costs some twenty searches for each new build. In return no guess can reopen a fixed bug, and a bug that hid behind another is new as soon as that one is fixed.

**If two bugs explain a failure, it stays unsorted.** We thought of giving it to the bug that needs the most of its traits. But a trait is there by chance in a quarter of all long runs, so that would misfile far more than 1%.

The first rehearsals showed three things that no simulation had.

- With no limit, 13 searches for new bugs shared 4 workers, and none of those begun after the first minute had ended after nine. The front lane is now limited, and a violation that has never been searched goes first.
- A fixed share of 80% for fuzzing leaves the first minutes, in which nearly every bug turns up, with a fifth of the farm. Searches now have an allowance for the whole night, and may use it early.
- A search of a known bug from an awkward trace ran for 700 s, where its look-alikes had taken 100. Such a search is now given up at three times the usual cost.

## The list: what to leave out of a pattern

Heron's surplus entries all came from details of the road. Each change below has a reason that does not depend on Heron.

| Left out now | Why it is no sign of another bug |
|---|---|
| whether stale routes end in a dead link, a wrong port or a missing entry | that follows from the kind of change, and from the path |
| link or switch, failure or recovery | to a controller they are all changes of the wiring |
| the lost connections of a switch that reboots | they come with the reboot |
| a takeover, if a replica restarts | whether there is one is a matter of timing |
| a lost barrier or statistics request, beside another fault | it is repeated, so it acts as a delay |
| the change, if a crash has no stack | nothing shows which change caused a crash |

We kept hosts apart from the wiring, though a bug that misses any change then has two entries. Controllers handle the two in different code, so two bugs that differ only in that are likely.

**Merging by inclusion was rejected on paper:** "if a bug needs only that replicas are out of touch, a result with a restart is that bug too". It would merge the roads of one bug well. But a controller with several bugs in its failover has just such pairs, and the second would be hidden for good.
What is left of the idea is narrow. A result that is *alone* with its pattern joins the bug that it includes, the farm searches another such failure, and a second result parts them again.

## A second design by experiment: what cures the harm

[Widening](a-bug-is-its-mistake.md#the-list) asked which other inputs also bring the harm. We then tried the opposite question. Once a result has done its harm, every switch reconnects, or the master is replaced, or all replicas restart.
Which of these help should tell where the controller keeps its wrong belief. `python -m bench.alternatives.cures` ran on the 23 results of Kestrel's night that are no crashes. They are of 6 bugs.

| Entries are told apart by | Entries | Mixed |
|---|---|---|
| **the pattern** | 7 | 0 |
| the pattern and the cures | 9 | 0 |
| the invariant and the cures, with or without the sort of change | 7 | 2 |

A failover cures nearly everything, so the cures say too little to stand alone. And they differ between roads of one bug, so beside the pattern they only add entries. They also cost up to eight runs for each result.
The one experiment that does decide is a fix, and the farm uses that: the roads that still fail become a bug of their own.

## Wrong guesses

- **That the race on one link makes no difference beside a fault.** The first draft of the pattern put two results of `lost-update` that needed a takeover into the entry of `takeover-gap`.
- **That an odd result belongs with whatever explains its first guess.** On the list's page, the first night of Heron then showed a result of `cached-trees` as a road of `late-sweep`, and one of `single-claim` as a road of `cached-trees`.
  The odd result must also have that bug's harm, and need all that it needs.
- **That three fruitless searches mean a hopeless bug.** Samples that had been given up counted too, so in a long night every common bug would have closed the front lane to its look-alikes.
- **That Osprey mostly waits, so that twelve workers fit on eight cores.** The load was 64, and that rehearsal told us nothing.


## What is left

- A race with a timer's own update still slips to the timer's bug. The aimed variants cover the answer to the change before, and not the update that a timer sets off later.
  We tried aiming at that update too, and it did not win the race on either of the two fresh failures.
- A bug in a failover can end in two or three patterns, by which fault brought the takeover about. None of Kestrel's was certified in our night, so the figures above do not show that.
- Osprey's list has not been measured on a night. That needs about three cores for each worker.
- Campaigns that belong to no night have no share of their own. While searches were running they had about one worker in four.
