# A fuzzer that learns

**The problem.** On the sample controller with all its bugs on, 483 of 500 campaigns stopped at their first violation, after 278 inputs in the
median. Fuzzing got 3% of the workers' time, two of the ten bugs were never found, and one was minimized 118 times.

The fuzzer was rewritten without reading the planted bugs; benchmarks saw only their names, and minimal traces that the fuzzer had found. The
etcd target was first run with its bugs on for the figures below. Commit 4488833 holds the fuzzer that was replaced. [The night around it](a-night-that-goes-on.md) has its own entry.

## Where a run's time goes

Eight seconds of the old fuzzer, on one core:

| | Inputs | Share of the core that it used |
|---|---|---|
| Kestrel, `fat-tree:12` | 330 | 20% |
| Kestrel, `fat-tree:400` | 289 | 46% |
| Heron, `fat-tree:12` | 295 | 40% |

We had expected small networks to be many times faster. They hardly are: a run waits for elections and for quiet, and not for the CPU. What they
give is room on the core. Four runs side by side on `fat-tree:12` made 1,405 faults and recoveries in 25 s where one made 462. That is the largest
single gain here, and it has nothing to do with feedback. The count comes from the measured CPU time, so Faucet gets two, and 400 switches one.

## What to count

| Signal | Kept? | Why |
|---|---|---|
| A fault, and the moment at which it went in | yes | It is the grid that a clean night is reported in, and three candidates for each step compete by it |
| What the controller did, and after what | yes | The only signal that says something of its code |
| The first words of each line of its log | yes | Free, and the rarest behaviours were nearly all of these. Nothing can wait for one, so the fuzzer aims by its delay |
| Triples, or sequences of messages | no, not built | Pairs alone come to 9,000 and were still growing after 40 core-minutes. With triples every burst would be new |

The old fuzzer named a message between replicas by its rarest word so far. That differs from run to run, so it cannot be shared. The name is now
a function of the message alone.

## What feedback is worth

In a test with a lock that opens to six inputs in a row, and says a new word after each, feedback opens it and chance does not
(`tests/fuzz/test_fuzzer.py`). On Kestrel it is not so clear. Fuzzing only, with some of the rarer bugs on and no steering, on small trees; failures in
single runs on four cores of a VM:

| Version | Core-seconds | `stuck-handover` | `rollback-order` | `stale-retirement` | `damping-expiry` | `leaked-grant` |
|---|---|---|---|---|---|---|
| first: 60% variations | 1,440 | 13 | off | 2 | 0 | 0 |
| first, no feedback | 1,440 | 49 | off | 0 | 1 | 0 |
| second: lasting outages, 50% variations | 1,200 | off | 48 | 2 | 3 | 0 |
| second, no feedback | 1,200 | off | 15 | 9 | 6 | 1 |
| **chosen**: each run draws 15, 40 or 65% | 2,400 (eight cores) | off | off | 14 | 6 | 1 |

Feedback tripled the one bug whose path the controller announces in its log, and cost up to three quarters of those that need hosts to move.
A move makes the controller say little, so it earned few turns: half as many moves went in. Nobody knows beforehand which kind of bug a controller has, so
each run now draws its own share of variations, and pay changes a kind's weight by 1.4 at most (it was 3, and then 2).

## Fuller bursts

Later the fuzzer got more kinds of fault, and a run made 10 to 14 faults and recoveries a second where the old fuzzer makes 17. A third of its time went to pauses that
we had chosen, and a sketch's recoveries had a settle to themselves. Fuzzing only, with all of Kestrel's bugs on and no steering, on `fat-tree:12`; one run of 880 core-seconds for each row:

| Change | Failures | Geometric mean over the ten bugs, of a bug's failures plus a half |
|---|---|---|
| none | 79 | 4.4 |
| recoveries open the next sketch's burst (as in all below) | 80 | 5.2 |
| sketches twice as long (a slower machine) | 59 | 4.2 |
| fewer long pauses, and less weight for the new kinds (a slower machine) | 69 | 4.2 |
| **the last, and the same kinds for several sketches** | 100 | 6.2 |
| the same with long sketches (a slower machine) | 67 | 4.1 |
| the same with long sketches, and no feedback | 126 | 6.6 |

Most of that is within the noise. We kept the best row that has feedback, with milder numbers, and stopped: tuning on ten bugs soon becomes fitting to them. All these runs also counted a
variation that failed as a hundred tries of its situation, to lead feedback away from known bugs. The commonest crash kept its share of the failures, so that was taken out again.

## Wrong guesses

- **That the shortest way to a situation is the best to keep.** It is mostly one that was lucky in what the sketch before it had left behind, and it then
  stays for ever. The lock never opened. A longer one now replaces it one time in four.
- **That pay is the sum of a burst's new situations.** That favours whatever makes the controller talk. It is now the rarest one alone.
- **That a tidy network between sketches is all gain.** It makes sketches repeatable, but `damping-expiry`, which the old fuzzer finds in minutes, came once in 2,900
  core-seconds. With some runs that leave outages in place and repeat more, it came nine times in 2,400.
- **That every rare thing deserves turns.** Half of them were our own holds and drops, which we can repeat at will.

## The restraints

We looked again at each one in [fuzzing.md](../docs/fuzzing.md#what-it-will-not-do). Any number of faults may now follow a move that has been heard, where one could.
A move that is not yet safe is put behind a settle, and no longer dropped. One message may overtake another. We thought of letting moves race with
everything, and having the host announce itself again afterwards. But a search would prune that second announcement, and certify a lost packet as the
controller's bug. So that stays for controllers which say that they find silent hosts. Handshakes and packet-ins are still held, and never dropped.

## The figures

Each row is one night on eight cores of a VM, as `winnow fuzz --keep-going` makes it, at commit e691a8d. Processors differ by up to twice between machines.

```text
python -m bench.hunting FOLDER --subject kestrel400 --seeds 2001 --core-hours 7    also heron (5) and osprey; --fuzzers no-feedback; --no-bugs
python -m bench.hunting FOLDER --fuzzers old --old OLD/bin/winnow --seeds 2001 --core-hours 10
python -m bench.hunting FOLDER --plot hunting.png
```

**The aim allows 30 core-hours, and no night had more than 6.5.** Two ended because they had everything: Heron's 2002, and 2004 without feedback. The others were cut short, those with a star by
[a fault of ours](#what-the-measurement-broke); their figures are from their logs.

| Controller | Seed | Core-hours | Found | Certified and listed | Entries in the list | Failures | Ended as duplicates | Still waiting | Time on known bugs |
|---|---|---|---|---|---|---|---|---|---|
| Kestrel, `fat-tree:400` | 2001 | 4.5* | 9 of 10 | 9 | 18 | 256 | 70 | 150 | 42% |
| | 2002 | 6.5 | 9 | 9 | 20 | 267 | 91 | 134 | 45% |
| | 2003 | 5.1* | 9 | 9 | 17 | 328 | 155 | 139 | 43% |
| The same, no feedback | 2002 | 5.6 | 9 | 8 | 14 | 220 | 47 | 136 | 39% |
| | 2003 | 5.6 | 9 | 9 | 16 | 316 | 89 | 190 | 39% |
| | 2004 | 3.3 | 10 | 10 | 14 | 197 | 57 | 112 | 43% |
| Heron, `fat-tree:16` | 2001 | 5.0 | 7 of 8 | 7 | 28 | 282 | 140 | 87 | 31% |
| | 2002 | 1.5 | 8 | 8 | 14 | 206 | 23 | 168 | 12% |
| | 2003 | 2.6* | 7 | 7 | 23 | 119 | 43 | 42 | 32% |
| Osprey, `leaf-spine:8` | 2001 | 5.6 | 4 of 4 | 2 | 3 | 276 | 11 | 256 | 48% |
| | 2002 | 5.6 | 4 | 2 | 6 | 295 | 43 | 241 | 34% |
| | 2003 | 5.6 | 4 | 3 | 6 | 252 | 4 | 240 | 47% |

Seed 2001 without feedback met that fault after 0.4 core-hours, with nine bugs found, and 2004 took its place.

![Distinct bugs against core-hours](hunting.png)

Core-seconds until each of Kestrel's bugs was first found, for each seed. The new fuzzer pays for its probes and searches; the old one, at 4488833, did nothing but fuzz for 10 core-hours.

| Bug | New | No feedback | Old |
|---|---|---|---|
| `takeover-gap` | 3,066, 1,711, 1,395 | 962, 315, 648 | 70, 494, 178 |
| `lost-update` | 1,570, 1,439, 535 | 813, 92, 955 | 156, 193, 501 |
| `half-handshake` | 108, 288, 1,053 | 59, 507, 240 | 109, 60, 22 |
| `stuck-handover` | 230, 32, 95 | 168, 94, 89 | 22,982, 32,685, 26,674 |
| `leaked-grant` | never | never, never, 458 | never |
| `assumed-master` | 587, 110, 79 | 364, 154, 124 | 357, 33, 63 |
| `damping-expiry` | 101, 405, 211 | 87, 88, 119 | 57, 41, 214 |
| `stale-retirement` | 564, 98, 546 | 1,570, 226, 271 | 58, 3,657, 352 |
| `tenth-move` | 47, 120, 136 | 76, 154, 79 | 288, 71, 92 |
| `rollback-order` | 178, 110, 93 | 546, 500, 292 | 658, 2,276, 3,730 |
| Geometric mean, with "never" as the night's length | 411 | 318 | 523 |

- **The time to a bug is 0.79 of the old fuzzer's, and the aim was a third.** Without `leaked-grant` it is 0.82. The gain is all in the two bugs that were rare: nine bugs took 0.4 to 0.9
  core-hours, where they took 6.4 to 9.1. For most of the easy ones, the old fuzzer is quicker.
- **Feedback did not pay on Kestrel.** The nights without it were quicker, and one of them alone found `leaked-grant`, which in tuning came three times with feedback. Three seeds
  cannot settle that, and we have no such comparison for another controller. It stays on for the sake of bugs that announce themselves, as `rollback-order` does.
- **Known bugs took 12 to 48% of the time, and the aim was 15%.** That counts every probe and search of a planted bug that already had a result. Failures that ended as
  `duplicate` took 0.3 to 7%. The rest is searches of variants: a probe knows a cause by its kinds of input, and most bugs can be reached by several. Each variant is also an entry in the list.
- **Osprey's bugs were all found within an hour of one core, but only two or three were certified.** Five searches that ran for many minutes held all the cores that did not fuzz.
  Searches now [take turns](a-night-that-goes-on.md#a-night-on-one-machine-is-short-of-cores-for-settling), a change made after these nights. With it, one night of 2.4 core-hours each (seed 2006)
  certified 2 of Osprey's 4 and 9 of Kestrel's 10, with 40% on known bugs. That shows no harm, and no gain yet.
- **Eight of Kestrel's 509 duplicates may be filed under the wrong bug:** the run's notes blame another bug than that of the result. Seven are among `lost-update`, `damping-expiry` and
  `takeover-gap`, which end alike. A trace may well have two causes. We did not find out.

One night ran on a farm: six workers on four cores, for 36 minutes. It made 122 runs, of which 56 failed, and listed 13 entries. Fuzzing got 11% of the time that it booked, and its page gave 14% for
duplicates, which counts only what the list itself puts together. No night has run on a large farm.

### With the bugs off

| Controller | Core-hours | Runs | Faults and recoveries | Violations |
|---|---|---|---|---|
| Kestrel | 12.3 | 3,773 | 1,997,000 | 0 |
| Osprey | 12.3 | 648 | 147,000 | 0 |
| Heron | 2.4 | 919 | 166,000 | **3** |
| Heron, with the change below | 4.1 | 1,358 | 266,000 | 0 |

### What the measurement broke

- **Three false alarms, all one mistake.** A host moved a third of `grace` after a replica was cut off. That replica was still the master of the new switch, and the others never
  acted on the announcement. A settle cannot see this, since the switch does have a master. A move now waits the whole of `grace` after a pause or a partition that outlasts its burst (98c61bb).
- **Four of thirteen nights died** of one error. A candidate's hash changed on its way to the replay, if a rewritten input had an ordering: a copied 0.0 is encoded, and the default one is not.
  The same commit mends that, and an error in a search now costs only that failure.
