# Three ways in which "fixed" was false

## Glances

With a dear `grace`, most replays of a check [watched only its first 3 s](a-check-of-a-dear-controller.md), and each variation had one whole watch. So a harm that was both rare and late had one chance to show, where 984b4db8 gave it two or more.

| Option | Verdict |
|---|---|
| Glances for the old build alone | Not built. The two of a pair must be alike, and the old build makes few of a check's replays |
| Keep the short watch in the rounds that are not a replay's last | Deleted too. The undoing of a round can save the controller from a harm that was due 7 s later (`test_a_late_harm_shows_in_a_round_that_is_not_the_last_if_that_lasts_long_enough`). The same held for the long ending |
| **Every replay and every round watches all of `grace`** | Chosen. The design that lost is at `531c6c78` |

The price falls on results that repeat: a clean replay of 18 rounds of Osprey took 250 s, and does so again.

## Delays that slip

A race that had moved to between 20 and 24 ms [passed all delays](a-check-of-fixes-labs-and-mappings.md) on crowded cores. A toy that prints the time between two port reports shows why. Each row is 90 replays, four at a time on four cores, which also had fuzzers at the lowest priority.

| Busy loops | Error of a delay: median, 90%, most | The slip that Winnow measures: median | Errors over 1 ms beyond that slip |
|---|---|---|---|
| 0 | 0.9, 3.2, 6.2 ms | 2.9 ms | 2 |
| 4 | 1.3, 5.0, 10.1 ms | 4.7 ms | 4 |
| 8 | 1.0, 4.4, 9.7 ms | 4.5 ms | 2 |

No replay there was inconclusive, since the signs of overload begin at a quarter of a second. The *slip* is Winnow's lateness, or the longest wait of any thread for a core between an input and the controller's next rest (`replay/slip.py`).

| Option | Verdict |
|---|---|
| Repeat a delay until it keeps its time, or give no verdict | Not built. Kestrel's replays slipped by 4 to 22 ms even one at a time, so no true fix would pass, and none on a worker with one core |
| Count only the waits that other programs caused | Not built. The kernel does not say whose they are, and the run's own blur a delay as much |
| **A delay that has slipped lands at random, so it counts as a part of one** | Chosen. It is made two to four times, by how far apart the delays are (`Spacing` in `fixes/pairs.py`) |

Drawing from the measured errors, 3,000 checks each, the share that misses the race is:

| Window | 0 busy loops | 4 | 8 |
|---|---|---|---|
| 20 to 24 ms | 1.5%, now 0.0% | 3.7%, now 0.0% | 2.7%, now 0.2% |
| 5 ms, anywhere up to a second | 5.0%, now 0.3% | 11.1%, now 0.1% | 7.1%, now 0.2% |

That is a model. The miss was not made again with a real check. **A wrong guess** was that only an overloaded machine has this fault: a check crowds its own cores enough.

## An old build of unknown age

A clean check of an old build and one of a true fix are the same facts, unless git, a night or a label says which is which.

| Option | Verdict |
|---|---|
| Demand proof that the build is newer | Not built. An edited copy outside git has none, and 984b4db8 documents that `winnow fixed` makes its bug `fixed` |
| The dates of its files | Not built. A fresh build of old code has new ones, and a mended target file that was shipped beside the faulty one has old ones |
| **A label that is a lower version than the bug's shows its age too** | Built. `pr-12` and a commit's digits are no versions |

So this is narrower, and [still open](../docs/known-issues.md).

## The figures

Each is one run, on four cores of a busy machine.

| `bench.false_fixes`, on fresh results | Verdict |
|---|---|
| All 20 false fixes, two at a time | still there, in 0 to 126 s |
| The true fix of `assumed-master`, with 57 delays | fixed in 43 s |
| That of `lost-update`, a narrow race with 293 delays | fixed in 294 s |

A narrow race now takes up to four times the replays that it did.

All were judged again at `e42ea2cd`, which also has the later start, four at a time with four jobs each on twelve cores. All 20 false fixes were found, within 60 s. Of the 19 true ones, 18 were called fixed: 14 in 50 to 112 s, and four narrow races in 357 to 412 s, which had taken under 80 s on quieter cores. The check of `stale-barrier` was stopped with no verdict, after seven minutes.

| Osprey's `late-watch`, with a `grace` of 60 s and a result of four inputs | Seconds |
|---|---|
| The unchanged build is still there | 42, which is one replay beside three others |
| **The true fix** | **no verdict at the limit of 930,** after 112 of at least 154 replays and 3,150 s of CPU |

Its first 107 replays took about 900 s, and 47 more were then asked for, as slipped delays are. Nearly half of the CPU was the kernel's, and tests shared the cores for about three minutes.

This is not the result that took 343 s, and the old code was not run on it, so the two do not show what the change costs. A fresh result of that bug, `inherited-key`, repeated 18 rounds, and was not timed. The Action was not run again. It took 12 minutes 30 s, and can only have become slower.

No saving was found that costs no truth. A replay took 28 s of CPU, and three minutes on four cores allow 5 s for each of 154, which is the start alone. Only fewer delays, or a start that is shared without changing the controller's age, could meet the aim.
