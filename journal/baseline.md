# The baseline

The main benchmark first ran from start to finish at `241c8ca`, which is tagged `baseline`. From there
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
