# Two nights while a store is replaced

The fixes after 8c64a323 make Winnow doubt more, and ask more of its stores. These runs asked whether it is still of use.

**The farm,** at 18e44279, had six stores with TLS, three coordinators, and three workers' machines of three cores, all on one computer.
Two nights began together on `ring:6`: five minutes of Kestrel and twelve of Gannet, each with all its planted bugs.
After 100 s, one store was replaced. `winnow stores` exited with 0, and the old machine was then stopped.

| | Verdict | Bugs with a result after 13 minutes | Accepted by `verify` | Passed three replays on the correct build |
|---|---|---|---|---|
| Kestrel | failed | 8 | 8 | 8 |
| Gannet | failed, with all 133 runs judged | 0, of 88 failures | | |

One of Kestrel's results said that it may show another bug than its failure did.
Over 100 searches were still open for the nine cores when the farm was stopped. So each night was made again by itself, at f6fa6431, with five workers for Gannet and three for Kestrel, on a core each, no TLS, and a fixed count of runs from seed 420011. A store was replaced after the first failure.

| | Failures | Certified | Duplicates | Others | Bugs | Accepted by `verify`, and passed three replays on the correct build |
|---|---|---|---|---|---|---|
| Kestrel | 10 | 7 | 2 | 1 not certified | 5 | 5 |
| Gannet | 6 | 3 | 1 | 2 still searched after 16 minutes, and cancelled | 2 | 2 |

**The correct controllers,** at 89b8f2c4, were each fuzzed on `ring:6` with the seeds 90101 to 90106, for 4,000 events: Kestrel, Osprey, Heron, Plover, Gannet, BIRD and FRR.
All 42 runs had a verdict, and 41 passed. The other is a bug of Plover's own, certified with six inputs: by its code, a replica that was paused takes the old moves that it then reads for new ones.
