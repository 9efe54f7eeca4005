# The author's own words, and rounds

## The problem

Beside etcd or ZooKeeper, a replay costs 10 to 30 core-seconds, and it copies the recorded order of messages with dozens or hundreds of orderings.
On 600 workers, none of 24 searches on Gannet was done in five minutes. A trial had done better by playing the last burst as the fuzzer wrote it, many
times on one controller. But it had not measured its parts apart, and its results had no certificates.

## The design

A candidate stays a subsequence of the trace, and gains four fields. So the cutter, the ledger, the farm's messages and the audits of logs needed no new kind of task.

| Field | Meaning |
|---|---|
| `style` | where its orderings come from: the `recorded` order of messages, the `written` waits and aims, or those with the time between bursts taken out (`tight`) |
| `extras` | lines that the recording does not have, for stronger faults |
| `variant` | one of 18 rotations of the replicas and scalings of the waits |
| `repeat` | up to so many rounds on one start, each in the next variant |

A candidate with `repeat` is one scenario with its own identity, its own log and its own verdict. That is how promise 3 holds: a miss in a later round is never a verdict on the candidate with one round, and
a hit in a later round is only a reason to try that variant cold. The same field is the last resort for a result, and is certified cold and in real time like any other.

Two other shapes were drawn up and not built:

- **A list of different candidates on one start,** as in the trial. A hit may then rest on inputs that its candidate lacks, and every message and entry of the farm would have to name several subsequences.
- **A body of free lines,** in place of a subsequence. No pass that cuts by input numbers would have worked on it.

In a log, the last round's inputs have their recorded numbers, and earlier rounds' are renumbered once the run is over. So sameness, diagnoses and stories read the failing round as they read any replay.

## What each part gains

`python -m bench.replaying.openings TRACES --styles recorded written tight --sets 1 --rounds 6`, on a 32-core machine that ran nothing else. The ten failures are the first five of Osprey and of Gannet from seeds 701 to 712, which were not used
in tuning. Their collection was stopped after 80 s, which favours early failures. There were six runs, three each at `62152a21` and `5d9d3e59`, in turns. Each start plays only the first guess, of 1 to 36 inputs.

| Style | Starts | Hit in the first round | Hit within six rounds | Orderings of a guess, on average |
|---|---|---|---|---|
| recorded | 60 | 21 | 33 | 35.7 |
| written | 60 | 14 | 34 | 5.0 |
| tight | 60 | 17 | 35 | 3.0 |

Six starts were inconclusive, and one was cut off by the run's time limit. They count as misses.

- **The author's words do not make a hit likelier.** We had expected that they would. In a first round the recorded order did best, though within chance. What they gain is size: a seventh to a twelfth of the orderings, at the same rate.
- **The choice of inputs is what finds the failure.** In some style and run, the first guess hit nine of the ten failures. Why the tenth never came back was not looked into.
- **Rounds double the hits,** from 52 to 102 of 180. At `5d9d3e59`, a Gannet start that hit at once cost 17 to 21 core-seconds, and one that missed six rounds 18 to 32. For Osprey those were 6 to 11, and 10 to 27.
- **The styles hit different failures.** One Osprey failure came back in 6 of 6 written starts and 1 of 6 tight ones, and one Gannet failure in 1 of 6 and 4 of 6. So the smallest guess is tried in all three.

Variants were not measured apart from rounds.

A round is cheap only if its inputs are. With an outage in it, one round of Osprey took 4 to 9 core-seconds, which is as much as a start. Six rounds of 41 inputs took 210 on Gannet.

## The guesses

These were tuned on seeds 501 to 521.

- The slice first had the last three changes of what is hurt, however old. That drew in whole earlier races, and had 25 inputs where 7 were of the last. It now has only changes that are close together.
- Four of Osprey's failures missed in the slice and in the last burst. In each, a restart had harmed a *backup*, and that showed only when later faults made it the master. The third guess is therefore the last four faults of replicas, without the changes of the
  network among them. With that, and with each restart kept to its recorded length, all four hit within five rounds.
- A fault of a store's member used to follow the store's leader in every variant. But it often matters through the controller that was calling that member. One Gannet failure missed 12 rounds so, and hit in its second once variants went round the members. Its slice became smaller in the same change.

Of 21 of those failures, chosen for having missed before or not having been tried, the first three written guesses hit 15 within six rounds each.

## The whole search

**The target is not met.** It asks for good results from 90% of 30 failures of each controller, with 15 cores for five minutes. We measured four of each, once: seeds 801 to 804, recorded by `2683dbf`, on a 32-core machine that ran nothing else.
Each search was `winnow minimize --max-seconds 360`, with 5 cores for Gannet and 3 for Osprey. That is 40% and 24% of the target's CPU time. An audit is 20 cold replays in real time, and 3 on the correct build.

| Failure | Bug | `2683dbf` | `42f019ed` | Its audit |
|---|---|---|---|---|
| Osprey 801 | `late-watch` | no result | 6 events | **2 of 5**; the others ended in another violation |
| Osprey 802 | `inherited-key` | certified | 2 events, repeated | 20 of 20 |
| Osprey 803 | `early-repair` | certified | 6 events | 20 of 20 |
| Osprey 804 | `late-watch` | no result | 6 events, repeated | 20 of 20 |
| Gannet 801 | `unsent-delete` | certified, with 82 inputs | **no result** | |
| Gannet 802 | `unsent-delete` | no result | **no result** | |
| Gannet 803 | `unsent-delete` | no result | 6 events | 18 of 20, but the controller's notes **named no bug** |
| Gannet 804 | `watch-gap` | no result | 6 events, repeated | not done within 340 s |

So three of Osprey's results are good, one of them with no repeat, and none of Gannet's is shown to be. No audited result failed on the correct build. The release's results were not audited.
The eight searches took 9,020 core-seconds at the release, and 6,099 now. Six of the new ones ran to their time limit.

The two searches with no result made 90 replays each, on only 60% of their cores. Their logs were not kept. By the code, one miss of a replay that ran alone made the whole batch run alone, which takes five times 75 s. That is a guess.

On the seeds used for tuning, `bench.searching.wide` has no such replays. There Gannet's 505, 511, 513 and 516 each reached 4 to 6 events, and no replay of their batches missed. Two of those searches were stopped before their ends, their batches skipped idle time, and none was audited.

## The figures

**The target is still not met,** least of all on Gannet. This is one run of `2683dbf` against the code of `7875c27a`, on a 32-core machine that ran nothing else.

- The release fuzzed seeds 22001 to 22014 for 150 s. We took the first six failures of each controller, which were those of 22001 to 22006.
- Each search was `python -m bench.found minimize FOLDER --no-audit --options='--max-seconds 300'`, with `--cores-each` 5 for Gannet and 3 for Osprey. That is a third and a fifth of the target's CPU time.
- The builds ran side by side on separate cores, and not in turns. Each had four searches going at a time.
- Each result of at most a dozen events had 20 cold replays in real time, and 3 on the correct build. Each replay had its own file of notes, whereas `bench.found audit` shares one, which Gannet reads back. The rules for a good result were those of `bench.found`.

| | Osprey, `2683dbf` | Osprey, `7875c27a` | Gannet, `2683dbf` | Gannet, `7875c27a` |
|---|---|---|---|---|
| Certified, of 6 | 3 | 5 | 1 | 3 |
| Good | 1 | 5 | 0 | 2 |
| Good with no repeat | 1 | 3 | 0 | 1 |
| Core-seconds of all six searches | 3,242 | 2,486 | 4,316 | **5,204** |
| The same, for each good result | 3,242 | 497 | | 2,602 |

| Failure | Bug | `2683dbf` | Core-seconds | `7875c27a` | Core-seconds |
|---|---|---|---|---|---|
| Osprey 22001 | `inherited-key` | no result | 616 | 2 events, repeated | 584 |
| Osprey 22002 | `inherited-key` | 937 events | 427 | 3 events, repeated | 291 |
| Osprey 22003 | `early-repair` | no result | 745 | 6 events | 137 |
| Osprey 22004 | `inherited-key` | 103 events | 578 | **no result** | 833 |
| Osprey 22005 | `inherited-key` | no result | 329 | 2 events | 296 |
| Osprey 22006 | `inherited-key` | 10 events | 547 | 3 events | 345 |
| Gannet 22001 | `watch-gap` | no result | 477 | **no result** | 1,275 |
| Gannet 22002 | `watch-gap` | no result | 1,425 | **no result** | 1,102 |
| Gannet 22003 | `watch-gap` | no result | 803 | 6 events, repeated | 737 |
| Gannet 22004 | none noted | no result | 609 | **no result** | 742 |
| Gannet 22005 | `unsent-delete` | 46 events | 340 | 6 events | 501 |
| Gannet 22006 | `unsent-delete` | no result | 662 | **13 events,** repeated | 847 |

Every audited result came back in 20 of 20, but for Gannet 22003, which had 19 of 19 when the run's time ended. The notes of every hit named the recorded bug, and none of 24 replays failed on a correct build.

The samples are small, and five of Osprey's six are of one bug. The four new searches with no result made 48 to 100 replays. Their logs were not kept, so we do not know where they stuck.

Three more searches of Gannet ran on two cores of a busy machine for 300 s, once one lone miss no longer made a whole batch run alone. Seed 505 was certified, and so was a new recording of 802. No lone replay missed in any of the three, so they do not show what that change gains.
**Seed 506 was not certified,** though its repeated form had four events and no replay of it missed. Four of its batch hit in 78 to 93 s, and the fifth had been running for over 160 s when the time ran out.
The time set aside for a batch goes by the mean length of a hit, so it probably allows too little for a replay that needs many rounds.

## Correct builds

Undoing a round is a series of inputs that the fuzzer never made, so it might break a correct controller. The first guesses of 23 failures (8 of Osprey, 4 of Gannet, 7 of Kestrel and 4 of Heron) were each played for 18 rounds with all bugs off. All 414 rounds passed.

Those inputs can also set off *another* bug with the same violation. At first that counted as a hit. An independent check built a toy whose result was then of the wrong bug, and was called fixed too soon.
So in a search, a violation that comes while a round is undone is now a finding, and no hit.

The check of a fix plays all the rounds of a result, and watches out `grace` after each. That is slow. But with only the last round watched, a build that merely delays the harm would pass as often as one round misses.
The result's neighbours, of which there are some seventy, get only as many rounds as the slowest hit of its certificate took. The stated confidence never rested on them. That [let a later timer pass](bugs/a-later-timer-passed-in-too-few-rounds.md), so it now holds only for the many delays.
