# What real nights showed about the list of bugs

The sections down to the last were written on a line of work that was never released, and its code, with `bench.nightly.study`, was in `bench/alternatives/unreleased.patch` until [matches](sorting-by-a-few-replays.md) replaced it. [The last](#what-was-taken-over-and-two-more-nights) says what of it is in Winnow.

**The problem.** [The last comparison](entries-by-experiment.md#nights-which-were-too-short) had nights of minutes, and listed fewer bugs with more doubts than the code before it. Nobody knew whether that was a regression.
So four nights ran side by side on 56 workers of separate machines, with all planted bugs on. We changed the code by what they showed, and then ran four fresh ones on 192 workers.

`python -m bench.nightly.study` labels each result by replaying it on builds with one bug on. Each figure is of one night.

## The figures

| The fresh nights, of 25 minutes (`93acaa02`) | Aim | Kestrel | Heron | Osprey | Gannet |
|---|---|---|---|---|---|
| Worker-hours; failures; results | 20 hours | 19; 4,692; 65 | 16; 5,337; 38 | 20; 1,896; 26 | 24; 1,022; 24 |
| Planted bugs listed | all | 10 of 10 | **7 of 8** | **3 of 4** | **3 of 7** |
| Entries | 1.25 a bug | **21** | **12** | **5** | **6** |
| Entries after ten minutes, with the same bugs | | 13 | 11 | 3 | 4 |
| Entries by their patterns alone | | 22 | 15 | 9 | 8 |
| Entries that mix two bugs | none | **1** | 0 | 0 | 0 |
| Results in doubt; results with no label | | 13; 0 | 1; 1 | 0; 0 | 0; 17 |
| Sampled duplicates under the wrong bug | | **1 of 10** | 0 of 4 | 0 of 10 | none sampled |
| Unsorted failures | | 36% | 35% | 20% | 31% |
| Fuzzing's share of the work | 80% of a long night | 70% | 79% | 67% | 57% |

**The aims for the list were missed: it has 1.9 entries a bug.** Every bug that was listed had its entry after ten minutes, and all later entries were surplus. No labelled failure was of a bug that is not listed, but few unsorted ones were labelled.
The mixed entry has three results with one pattern, of `tenth-move` and `stuck-handover`. No likeness joined them.

The first nights had 17, 11, 5 and 4 entries for 10, 7, 3 and 2 bugs after 37 minutes, or 5 to 8 worker-hours each. The fresh ones had used about as much after ten minutes.

## It was no regression

The two commits that were compared have the same `minimize/slipping.py`, and the later one's `difference` only finds fewer differences. So the experiments did not add a reason for doubt.
The first nights had 8 doubts in 80 results, and 6 in Kestrel's 37. At Kestrel's rate, 0 of 12 comes by chance once in eight times, and 3 or more of 10 once in five. With the experiments, both nights listed all ten of Kestrel's bugs.
We did not run the older commit again, so a small effect of the fuzzer's new faults is not ruled out.

After 27 minutes, Kestrel's results would have made 22 entries with neither experiment, and made 17 with both. A walk saved one, and to list results in doubt under the bugs that they show saved four.

## The searches had far too little time

| What the first nights showed | The change | What it gains by itself |
|---|---|---|
| Fuzzing had 24 to 40% of the work. Each night's allowance for searches was a part of the whole farm | a night's allowance is a part of its own part | from minute 27 to 47, 81% of the work was fuzzing |
| 73 to 96% of the failures were unsorted. It takes two results to file a duplicate, and no sample could begin while possible new bugs filled their places, which they did all night | the controllers share those places equally; a search gives its place up after 1,000 s of work; a crash with a stack needs no other trait | not measured apart |
| A search has its final inputs long before it ends. Those of Osprey and Gannet had them at the first replay, of 18 to 45 | a search ends as a duplicate once a replay *repeats* two results, with their pattern and just their kinds of input | below |
| Gannet's crash had no result after 45 minutes, since it shared the workers evenly with a dozen violations that had results | in each night, those all split one share | the fresh night listed it within ten minutes, but had more workers too |

**Repeats.** `python -m bench.morning.samples` floods real coordinators for five simulated minutes, with seeds 51001 to 51003.

| | Samples | Replays of each | Worker-seconds of all |
|---|---|---|---|
| whole searches (`9e1ba846`) | 3, 3, 3 | 25, 26, 24 | 242, 259, 237 |
| repeats (`d466d7a1`) | 17, 17, 18 | 2.7, 3.4, 2.9 | 161, 206, 185 |

Only a sample can find a look-alike that is one failure in 500, so a flood now samples one in 40, where it was one in 400. The limit of 2,300 stays. With whole searches, an hour's flood on real stores listed the look-alike after 23 minutes. That flood was not run with repeats.
Real controllers gain less than the model. In the fresh nights, the median repeat took 3 replays on Osprey, against 26 for a whole search. But it took 17 against 23 on Gannet, 56 against 74 on Kestrel, and 78 against 54 on Heron.

A repeat first needed only one result. A simulation then lost the second result of a bug that needs more than the common one, so it takes two.

It also needed only one replay. An independent check showed that one machine which misreports a diagnosis could then hide a new bug, for 2 of 4 seeds. Waiting for a second machine's hit to come by itself took 15 replays in a simulation, where a whole search took 30, and holding back speculation saved none.
So the search now pauses while another machine plays the same trace. The figures above are from before that change.

## Likenesses

The surplus entries were of four sorts.

| Sort | Example | Now |
|---|---|---|
| a timer that fires in the middle of an answer | `stale-retirement`, `late-sweep` | joined, unless a race explains the one |
| a crash with no stack, by other inputs | `torn-write` | joined, if the same faults came with it |
| a deaf replica misses another kind of change | `late-watch`, `watch-gap` | joined, if it logged the same about itself |
| the bug's trigger, and then a further input that turns its harm into another | `tenth-move`, and then a host sends a frame | **still apart**. It looks just like a second bug that needs more |

The patterns are unchanged, since stored bugs have their ids from them. A result takes over the pattern of its kin when its job ends. That could join two bugs, so it never leads to a muted bug or across builds, and a fix still sets them apart.
Listed again in this way, the first nights' 37 entries became 32, but those were the material for the design. On the fresh nights, likenesses and walks together made 44 entries of 54 patterns.
Gannet's `watch-gap` stayed apart both times, since a state of its ordinary work is among what it logged in only some results.

## What went wrong in measuring

The replays that label results were first ordinary jobs, and gave no label in minutes. As urgent jobs they took half of the farm, and left the searches 4% of it. So the first nights say little after their 47th minute. Label a night once it has ended.

## The check of a fix in 30 s

It is out of reach with the verdict as it is, so nothing was built. The longest ending alone takes 30 s, and a narrow race needs [about 960 core-seconds](a-check-in-two-rounds.md).
To begin the ending in the first round should save about 5 s, but only on a farm that is wide enough not to be bound by its cores.

## What was taken over, and two more nights

| From the above | Now |
|---|---|
| Controllers share the places in front, and a search gives its place up after 1,000 s | taken over |
| A night's violations that have a result split one share of the workers | taken over |
| A crash with a stack needs no other trait | taken over |
| Likenesses | left out. They compare descriptions once more, and one of them joins crashes that only have their faults in common |
| Repeats, and so one sample in 40 | left out. They saved a quarter of Kestrel's replays and none of Heron's |

Two nights of `bench.nightly kestrel16` followed, both with seed 74001. Each is one run, on a loaded machine.

| | Aim | 28 workers for 10 minutes, before those three changes | 3 workers for 4 minutes, with them |
|---|---|---|---|
| Time for searches after the night | | 2 minutes | 13 minutes |
| Failures; results | | 1,532; 24 | 58; 14 |
| Entries | 1.25 a bug | 11, not labelled | 7 for 6 bugs, and none mixed |
| Every bug that was hit is listed | yes | **no:** a crash with 118 failures had no result | **no:** the same crash, and more were still being searched |
| Unsorted failures | under 5% | **72%** | **60%** |
| Of those: explained by one result; by none; by results of two bugs | | 769; 334; 0 | 22; 13; 0 |
| From the failure that gave an entry its first result to that result | 180 s | 36 to **636 s** | **220 to 623 s** |

**The aims were missed again, and this time for want of searches in the right place, not for a poor comparison.** The small night's 14 results all passed `winnow verify`, failed on a build with one planted bug, and passed on the correct build, 13 of them twice. The recordings of 13 failed on that same one-bug build, and the last was not replayed in time. One result was marked as in doubt, and the replays of its recording did not agree with its first guess either. The labels are by replay, and no unexamined failure got one.

The large night showed two faults in the order of searches:

- **It made only two samples,** since new signatures kept the front full. Two results would have sorted 598 failures. Giving up a place after 1,000 s does not help, as the next new signature takes it. So a bug's second result no longer waits for the front, and the commonest go first.
- **The crash had one search, which was not certified, and never another.** Every signature that had had none went before it, and most of those were further guises of listed violations. A violation with no result in this build now goes first.

**Neither change has been measured on a night.** Even with every second result, 22% of that night would have stayed unsorted, in some 40 sets of look-alikes at 100 to 300 worker-seconds each. Ten minutes on 28 workers cannot pay for that, whatever the order. Heron was not run.

The large night's labelling did not end in ten minutes, since it replayed recordings in real time that had been made in skipped time. It now skips time for those.
