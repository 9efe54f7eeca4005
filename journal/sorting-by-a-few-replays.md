# Sorting failures by a few replays

**The problem.** Six minutes on 600 workers listed Kestrel's ten bugs as 25 entries, and left 24% of the failures unsorted. Small farms left 60 to 72%. [Four designs](what-real-nights-showed.md) had missed the aims of 1.25 entries a bug and 5%.

## What the failures showed

We fuzzed Kestrel and Heron with all bugs on, on 6 to 20 switches, and kept 372 and 157 failures. They are labelled by the controllers' own notes, which are wrong now and then. We searched 74 of them up to the start of the certificate, and kept every replay's outcome.

- **First guesses sort well.** Among the first 190 of Kestrel, 2 of 19 signatures held two labels. Heron's worst held an eighth of its failures, half of `cached-trees` and half of `late-sweep`.
- **The unsorted were waiting for searches.** A signature needs two results, at 30 to 300 worker-seconds each, and searches lost their share after 7 to 15% of the night.
- **A spare entry makes failures unsorted.** On 600 workers, 338 of about 400 loops were unsorted, beside three spare entries of loops. One result of another entry that explains a failure is enough for that.
- **A search knows the bug long before it ends.** `tenth-move` had its ten inputs after 7 s of 54, and `damping-expiry` its five after 8 s of 25. The certificate comes on top.

## The experiments

| Experiment | Outcome |
|---|---|
| Take a result's inputs out of the failing trace, and see whether that cures it | Not built. Without the changes to what is hurt, every trace is cured. And a long replay that misses says little |
| Ask whether one result's cure also cures another | Not built, beyond [the walk](entries-by-experiment.md#a-walk). Leaving out any input cures a minimal result. To put off the last change cures both `lost-update` and `takeover-gap` |
| **Keep only a result's inputs of the failing trace** | Built, as a *match* (`bugs/matching.py`) |
| See whether a part of a result fails too | Built for loops and leaks. For stale routes it would join `damping-expiry` to `lost-update` |

A match needs a part of the trace with just the kinds of input that a known result has, which shows that result's pattern on two machines, and which the search does not suspect of a slip.
The earlier *repeats* asked much the same, and saved a quarter of the replays. They waited for the search to get there. Now its first replays are aimed: for each kind, they keep the inputs that are nearest to what is hurt, at the recorded pace.

We aimed each bug's plainest trigger at up to 16 failures of each bug with the same harm, once:

| | Failures | Matched by that one replay | Matched with another bug than its label |
|---|---|---|---|
| Kestrel | 99 | 52 | 0 |
| Heron | 29 | 6 | 1, whose whole search had also ended at that bug |

The others match later, once the search has cut them down, or get a result. Heron logs nothing about hosts, so the search more often suspects a slip.

A crash with no stack is never matched. Its entry goes by its inputs in words, which a replay's answer does not have.

## What follows from cheap sorting

- A match counts as a witness for its look-alikes, as a result does.
- **A failure that two bugs explain is matched by itself,** up to 1,000 of one signature, for 40 replays each (`nights/disputes.py`). [A majority](bugs/duplicates-were-filed-by-a-majority.md) still files nothing. With more replays these would found spare entries, as every late search tends to.
- Witnesses may have half as many places as there are workers, where they had a thirtieth. With a fifth, a simulated flood on 16 workers sorted 114 of 735.
- Fuzzing keeps 30% while anything waits to be sorted, until the searches have had 90 worker-minutes. After that it keeps half for the rest of the first ten minutes, since 600 workers use that up in 13 s. A long night still fuzzes for four fifths of its time.

## Entries

`diagnosis/kinship.py` joins a result to an entry of the same build. Two of its rules rest on the search's own replays: the same inputs were needed, or a part of the result already makes the loop.
**The third compares descriptions once more:** the controller logged the same two steps about what is hurt. We kept it since two of six spare patterns in Kestrel's searches fit it, and no other rule. A join never leads to a muted bug.

We did not join by inclusion, for the old reason: a controller with several bugs in its failover has just such pairs. **So no rule of the patterns could be deleted,** and a bug that does two sorts of harm still has two entries.
Gannet is meant to be the blind test of this, but its table of bugs was read while these rules were made.

## Nights

`python -m bench.nightly`, each once, on a loaded machine whose five cores also ran the stores and coordinators. Results are labelled by builds with one bug on.

| | Aim | Kestrel, 7 minutes, seed 74101 | Heron, 12 minutes, seed 74201 |
|---|---|---|---|
| Failures; results; matches | | 152; 5; 2 | 317; 15; 11 |
| Bugs listed | all that were hit | **4 of at least 9** | 7, of 8 planted |
| Entries; mixed | 1.25 a bug; none | 4; 0 | **9**; 0 |
| Unsorted | under 5% | **75%** | **63%** |
| From a bug's first failure to its result | 180 s | 123 to **405 s** | 147 to **418 s** |
| Median worker-seconds of a match; of a result | | 5; 37 | 5; 51 |
| Results that verify, are of their recordings' bugs, and pass on the correct build | all | 5 of 5 | not finished in time |

**On so small a farm, matches change little.** The night had 2,100 worker-seconds, and the first result of each bug takes 30 to 170 or more. Four first searches were still open at its end, after 130 replays each, though three of them were down to two or three inputs.
That night was made before failures that two bugs explain were matched.

Heron's crash has no stack, and got two entries. That left 89 of its failures unsorted, which is 28% of the night. Further searches of it sorted nothing, so such crashes now get no job for a match. Another 52 waited for a second witness of `retired-group`.

**Gannet** had `winnow night` for seven minutes (seed 74301) on the default farm of five cores, which has two workers. It ended on time with 16 failures and **no result**. We then cancelled the 13 that waited, and added three workers for the certificates of the other three.
All three results verify, fail on the same one-bug build as their recordings, and pass twice on the correct build. Two are `watch-gap`, with an entry each, and one is `unsent-delete`. Osprey had no night.

## On 600 workers

**The question.** Five cores cannot pay for the first result of each bug, so they cannot show what matches gain. With the first results in hand, is under 5% left unsorted, and how many entries do the further searches found? And does a night that loses a zone now end on time, with every trace that a living worker had?

`bench.nightly kestrel400 --minutes 6 --seed 74501` at `c33f8ec9`, once, on an empty farm. After 168 s a zone was destroyed: two stores, two coordinators and 200 workers. The earlier night is [the one that lost a zone](where-the-time-goes-after-overlapping.md#a-night-that-loses-a-zone), with another seed.

| | Aim | Before | Now |
|---|---|---|---|
| The night ends | at 360 s | 432 s | 361 s |
| Failing traces that the farm lacked | none | 19 | 0 |
| Nine in ten workers are busy after | 10 s | not read | 1.5 s |
| The asked network's share of the fuzzing | half | not read | 68% |
| Runs; failures | | 7,616; 4,716 | **5,424; 3,711** |
| Planted bugs listed | 10 | not labelled | 10 |
| From the first failure in a bug's entry to its result | 180 s | | 11 to 35 s |
| Unsorted at the verdict | under 5% | 24% | **5.9%** |
| Entries | 12 | 25 | **24** |
| Entries that mix two bugs | none | not labelled | **2** |
| Results; matches; their median worker-seconds | | | 122; 204; 204 and 15 |

The 70% of the fuzzing time that judged runs cover was 85% before. All ten bugs came in the first 20 s, so the night says little of a rare bug in a flood. Whether any trace died with the zone was not read.

**The audit.** All 122 results verify. Of 119 that were labelled in time, 116 fail on a build with one planted bug. None of the 111 that were tried fails on the correct build. The recordings of 82 of 107 failed on their results' one-bug builds within two replays. The other 25 are neither confirmed nor known to be of another bug.
Of 40 matches drawn at random, 35 recordings failed on the build with their entry's bug, and so did 29 of 40 unexamined duplicates. All 11 that did not are crashes with their entry's stack. Other builds were not tried for these.

**Sorting is now nearly cheap enough, and the entries are as many as before.** Of 215 failures that two entries explained, 88 were matched, and most of the rest were given up.

| Spare entries | How many | Why |
|---|---|---|
| a frame that the controller does not pass on | 5 | `lost-update` and `tenth-move` do this harm too, once a host sends. It is another violation, so no rule applies |
| `lost-update` with further faults | 3 | the first was in doubt, and so could join nothing. After that, two entries were kin of the others |
| `stuck-handover` | 3 | two are dead links beside the loop's trigger |
| `takeover-gap` | 2 | after flaps, or with a restart |
| with no label | 1 | a second search |

**One of the mixed entries was this design's fault.** A result of `stale-retirement` had joined the usual entry by what the controller logged. The join was remembered by its pattern alone, and so took along a `tenth-move` and a `stuck-handover` with that pattern. It is now remembered with the logged steps, and a result in doubt may join.
The same results, listed again by those rules, make 22 entries. That is no fresh figure, and two still mix: those two results share a pattern, and so do `takeover-gap` and a `lost-update` during a takeover.

## What stands in the way

- **Patterns.** Ten bugs had 28 of them before any join. The next experiment to try is whether a part of a result already breaks *another* invariant, in a known way. That would explain about half of the spare entries, but a replay's answer has a diagnosis only for the recorded violation.
- **The first result of each bug** is all that a small farm can pay for.
- **Crashes with no stack** need their inputs in words in a replay's answer.
