# Fewer replays in a row

**The problem.** [On 600 workers](where-the-time-goes-after-overlapping.md), the slowest of 40 searches took 134 s where no guess helps, and 63 s where guesses do, while 45% of the workers were fuzzing. So the wait is the number of replays that must follow each other. We call each such step a *turn*.

## The turns, and the fewest that will do

These are from the tasks of that run, and from the same traces in `bench.searching.wide`, which names the pass behind each replay.

| Part | Turns then | Fewest | Why it took more |
|---|---|---|---|
| A first hit, with no guess | 2 short, 1 of 20 s | 1 short, 1 of 6 s | Every long cut kept four fifths of every kind of input |
| From 2,000 inputs to 20 | 4 or 5, the first two of 10 s and more | 3 | Cuts that ran side by side left out the same inputs, so their hits shared nearly as much as each had. Stale cuts held the slots |
| From 20 inputs to the cause | 4 or 5 | 1 | Each hit became the lead, and was cut again by a belief that had learnt little |
| Its plainest form, three hits, each input checked | 1 or 2 | 1 | The batch waited for checks that a longer trace had already answered |
| The batch, beside the last checks | 1 | 1 | |
| Seven of the fourteen blind searches | 10 to 45 more | 0 | Their small networks made a sure bug come by chance |

**The last row was the tail.** All seven were on a leaf-spine network, and none of the seven on a fat tree had it. The bug needs four links, which lie on three or four spines. Every spine that is kept is an equal way round the dead link, and with two hosts the controller often sent nothing through it: the smallest network hit 17 times in 48. The search then measured, sought a cure among the dropped inputs, and twice kept one whose only work was to bring a further host along.

A certificate needs two turns after the cause is known: one for the hit that earns its batch, and the batch itself.

## What was built

| Change | Where |
|---|---|
| Where a dead link has equal ways round, the small network keeps more hosts: one more for two ways, and two for each further way | `clues/network.py` |
| One guess for each common kind of input: all of that kind, with the 16 most suspect faults. All 1,395 link inputs of a trace take 5 s, where the whole takes 16 | `passes/guessing.py` |
| Cuts that run side by side choose among similar faults by lot | `cutting/peeling.py` |
| A cut is stopped if the hits since its start have made it stale. The search's clock for this follows from its log | `workbench.py` |
| With twelve slots or more, each of the inputs that the hits share is left out alone once those are 20 or fewer. If what is left misses, the others are put back: one, two, three and so on, in one turn | `passes/needed.py` |
| A check that a longer trace has answered gets as many replays as before, but the batch does not wait for it | the same |
| A rate that is in doubt gets up to eight replays at a time, and not three | `scheduler.py` |
| A busy coordinator plans again at each shorter hit, and not once half of the turn has ended | `farm/job_runs/minimize_run.py` |
| After a failed batch, the inputs are replayed with all their recorded orderings, if that has never hit. Without it, a search that had skipped that form knew no ordering to add for a second batch | `passes/steadying.py` |

The rules of a certificate, and the number of misses behind "no input can go", are as they were.

## Each step, in a model

The model had the outlines of eight recorded traces of `crowded-bucket`, a replay that hits if it has the cause, and costs by kind of input that were measured on one of them. Its small networks never lose the bug, so it does not show the first change. These are means of eight searches on 24 slots, from the first replay to the certificate. All were used in tuning. In "mixed", the three far causes are of different kinds.

| Each with those above it | Links: seconds; worker-seconds | Mixed |
|---|---|---|
| Before | 43.6; 925 | 43.3; 915 |
| A guess for each kind | 35.2; 720 | 41.7; 867 |
| Long cuts wait for those guesses (later dropped) | 31.5; 566 | 45.2; 877 |
| Lots | 29.4; 518 | 38.4; 736 |
| Each shared input left out alone | 28.0; 487 | 38.2; 703 |
| Stale cuts are stopped, and the batch awaits no answered check | 26.6; 429 | 37.7; 645 |
| **Long cuts do not wait** | **24.8; 485** | **31.4; 627** |

On four slots, the guesses and the lots took the two cases from 147 and 132 s to 80 and 109 s.

The last row still tried a form with no orderings early, which was dropped and costs a turn.

## On seeds that were not used in tuning

These compare the commits just before and after the change, in models. `bench.minimizing.hard --seed 5000 --runs 5 --guesses on` has 15 slots, and no overlapped bursts. All 90 results were exact.

| Cause | Before: median, worst seconds | After |
|---|---|---|
| three of one kind, and the last | 44, 58 | 24, 33 |
| four far apart | 43, 69 | **51**, 60 |
| a burst long ago | 47, 62 | **49, 75** |
| four, seven times in ten | 75, 88 | 58, 62 |
| four, on all 400 switches only | 71, 91 | 62, 71 |
| four, and a timer | 87, 104 | 63, 81 |
| eight far apart | 106, 313 | 93, 106 |
| any restart, and two more | 67, 168 | 56, 73 |
| any 24 of one kind | 44, 132 | **45**, 63 |

Slow and flaky stacks on few cores are as they were. `bench.searching.one_machine --runs 30` has the same counts in all ten rows, and times within a second. Five bugs of `bench.searching.model --slots 4` are within 3% in time. Of 300 bugs of `bench.searching.random_bugs --seed 61001`, 10 kept a needless input against 11, and 5 had no result against 4.

## What failed

- **We expected the ledger to be the wait between tasks.** A permit takes 0.00 s typically, and 0.38 s once in a hundred. The gaps that we read were a coordinator that put off its next plan, and hits of machines that were not yet trusted, which count only after an audit. So the writes stay as they are.
- **Stopping every cut that is much longer than what the hits share** started and stopped 5,000 cuts in four modelled searches. If any one restart will do, the hits share too little, and the next cuts are rightly long again. Now only hits that came after its start can stop a cut.
- **Lots for all faults** made that same case take 115 s for 50, since each hit kept another restart. Rare kinds now get no lots, and no fault does once what the hits share has missed.
- **Passing over one hit after another** until the rest share enough tried hundreds of subsets of a bug that needs any 24 moves. The count now begins anew only at a shorter hit.
- **Going back to the belief once what the hits share has missed** took ten turns where the old search took four, for a bug that needs either of two inputs. The belief had seen hits without each. Putting inputs back takes six.
- **Trying what the hits share with no orderings at once** saved a turn, and was dropped. A modelled race hit so by luck, the search could then judge no further cut, and 15 inputs stayed where 6 are needed. Even once every input was known to be needed, one result in 30 kept a needless one.
- **Sizing each cut as if it ran alone,** without lots, was worse than before: 55 s for 45.
- **Wider turns for bugs that come by chance gained next to nothing.** We let later stages start sooner, gave each question all its misses at once, and tripled the remedies' replays. Three such modelled bugs stayed at 36 to 40 s, for a tenth more work. Their slots are mostly full already.
- **Leaving out each shared input although some trace had missed by chance** certified more traces with a needless input. It is now done only while no trace has both hit and missed.

## What stands in the way

- [On 600 workers](where-the-time-goes-with-fewer-turns.md), the slowest search now takes 47 to 56 s.
- A bug that comes by chance still takes 15 turns and more, and `minimize/` grew by 230 lines, where it should have shrunk.
- Causes of several kinds still need one turn of long replays, and gain little on 15 slots.
