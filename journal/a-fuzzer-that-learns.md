# A fuzzer that learns

**The problem.** On the sample controller with all its bugs on, 483 of 500 campaigns stopped at their first violation, after 278 inputs in the
median. Fuzzing got 3% of the workers' time, two of the ten bugs were never found, and one was minimized 118 times.

The fuzzer was rewritten without reading the planted bugs; benchmarks saw only their names, and minimal traces that the fuzzer had found. The
etcd target was first run for the figures below. Commit 4488833 holds the fuzzer that was replaced. [The night around it](a-night-that-goes-on.md) has its own entry.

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

Not yet taken.
