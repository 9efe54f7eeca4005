# Against two earlier versions, on one machine

**The question.** Is the slowest wait on one machine half of what it was at `984b4db8`? And how does it compare with [the baseline](baseline.md), `241c8ca`?

**The answer.** It is about a third of the baseline's. **Against `984b4db8` it has hardly changed: 52 s for 56, with ranges that overlap.** The aim is missed.

## How it was run

Ten full-size traces arrive at once at a farm of 28 workers, on 32 cores that do nothing else. The two commits ran in turns, three times each. Each ran its own `bench.main`, which checks every certificate and compares every result with the planted inputs. The commits choose different bugs for one seed, so the list was given to them:

```sh
python -c "
import bench.main as m
pairs = 'has_blind' in m.choose_mix.__code__.co_varnames
m.choose_mix = lambda *_: [(bug, False) if pairs else bug for bug in '$BUGS'.split()]
m.main()" --traces 10 --workers 28 --seed $SEED
```

Each commit recorded its own ten traces once, from the same bugs and seeds. So the traces are alike, but not the same, and a trace's luck stays with its commit in all three runs. The seeds were not used in tuning.

## The baseline

The bugs are Kestrel's ten, with seed 73100, since `241c8ca` has no Heron.

| | `241c8ca` | `e5950e67` | Ratio of the medians |
|---|---|---|---|
| Exact | 30 of 30 | 30 of 30 | |
| Slowest | 123, 113, 114 s | 41, 31, **90** s | 0.36 |
| Median | 85, 80, 86 s | 29, 28, 36 s | 0.34 |
| Worker-seconds | 3,033, 2,958, 2,945 | 847, 772, 1,348 | 0.29 |
| Seconds that all the cores waited for their host | 416, 334, 197 | 67, 34, 89 | |

The host held the baseline up more, by up to a seventh of its CPU time. In the run of 90 s, `half-handshake` took 223 replays, where it took 56 and 65 in the others. Its log was not kept. A race that a simpler form wins only mostly has had [that tail](unreleased/exact-results-in-fewer-turns.md#kestrels-ten-bugs) before.

## The last release

The bugs are those that `984b4db8` draws for seed 73200, of which half have causes far apart: `retired-group tenth-move stale-retirement early-move leaked-grant stuck-handover spent-guards lost-update retired-group half-handshake`.

| | `984b4db8` | `a89abb48` | Ratio of the medians |
|---|---|---|---|
| Exact | 30 of 30 | 30 of 30 | |
| Slowest | 56, 55, 68 s | 52, **65**, 43 s | 0.93 |
| Median | 40, 36, 39 s | 34, 31, 29 s | 0.80 |
| Worker-seconds | 1,320, 1,178, 1,259 | 1,207, **1,561**, 1,019 | 0.96 |
| CPU seconds of the replays that ended | 902, 704, 742 | 796, 944, 687 | 1.07 |

The slowest of all three new runs was Heron's `spent-guards`, and **it cost more than before**: 216 to 746 worker-seconds, against 176 to 210. In the dearest run, 45 of its replays were stopped. That is what long cuts on idle workers would give, but its log was not kept. Another recording of it took 220 worker-seconds in `bench.searching.wide`.

## Why it is not half

Here a search has three workers, so the wait is work and not turns: 1,200 worker-seconds are 43 s of 28 workers. Half of the old wait would allow 780 at the very most. The replays' own CPU time is that much, and a third of the seconds go to workers that load a trace or sit out a certificate's timers. What was built since `984b4db8` shortens long replays and chains of turns, and these traces need few of either.
