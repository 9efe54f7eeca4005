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

## Correct builds

Undoing a round is a series of inputs that the fuzzer never made, so it might break a correct controller. The first guesses of 23 failures (8 of Osprey, 4 of Gannet, 7 of Kestrel and 4 of Heron) were each played for 18 rounds with all bugs off. All 414 rounds passed.

Those inputs can also set off *another* bug with the same violation. At first that counted as a hit. An independent check built a toy whose result was then of the wrong bug, and was called fixed too soon.
So in a search, a violation that comes while a round is undone is now a finding, and no hit.

The check of a fix plays all the rounds of a result, and watches out `grace` after each. That is slow. But with only the last round watched, a build that merely delays the harm would pass as often as one round misses.
The result's neighbours, of which there are some seventy, get only as many rounds as the slowest hit of its certificate took. The stated confidence never rested on them.
