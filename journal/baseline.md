# The baseline

The main benchmark first ran from start to finish at `241c8ca`, which is the baseline. From there
on, the sample controller's timers and the corpus never get easier.

`python -m bench.main --traces 8 --workers 16 --seed 5000`: eight full-size traces of eight bugs, on one
32-core machine. Other work kept its load between 45 and 143, so this says little about speed. To compare
a later commit, run the two alternately.

| Finished | Exactly the true cause | Slowest | Median | Worker-seconds | CPU in replays | Replays for each |
|---|---|---|---|---|---|---|
| 8 of 8 | 8 | 169 s | 117 s | 2,390 | 1,255 s | 53 to 122 |

Of the 617 replays, 29 were inconclusive and 29 were stopped or lost. The run before it, with four small
traces on six workers, took nearly as long (150 s): a small replay is about 3 s of start-up and `grace`,
whatever it keeps.

## Measured again at `c2e2854`

`python -m bench.main --traces 8 --workers 24 --seed 8400 --corpus DIR`, on a 32-core machine that ran nothing else
(load 17 to 24). The two commits ran alternately, three times each, on the same eight traces, which the baseline had
recorded. A trace carries its controller, so that is the same too. The flaky bug is among them.

| | `241c8ca` | `c2e2854` | Ratio of the medians |
|---|---|---|---|
| Finished, with exactly the true cause | 24 of 24 | 24 of 24 | |
| Slowest wait (the aim is 300 s) | 98.8, 87.7, 90.6 s | 66.6, 67.9, 63.0 s | 0.74 |
| Median wait | 67.6, 57.0, 65.3 s | 51.5, 58.7, 46.3 s | 0.79 |
| Worker-seconds | 2,016, 1,731, 1,824 | 1,470, 1,458, 1,366 | 0.80 |
| CPU in replays that ended | 1,236, 1,031, 1,110 s | 976, 1,044, 911 s | 0.88 |
| CPU of the whole machine, measured by its host | 1,823, 1,541, 1,626 s | 1,280, 1,359, 1,220 s | 0.79 |

The ranges overlap for the median wait and for the CPU in replays, so those two gains are less sure. In the baseline's
first run the machine's cores waited 190 s in all for the host's; in the others, 22 s at most.
