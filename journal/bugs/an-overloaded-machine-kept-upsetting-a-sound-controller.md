# An overloaded machine kept upsetting a sound controller, which was blamed for it

**How it showed.** With 30 busy loops on its core, Kestrel with no bug was reported for `blackhole` or `one-master` in 7 of 8 runs of `winnow fuzz` on 32 switches. Each trace said only that Winnow had been frozen, some for just 0.3 s.
To stop Winnow alone for that long, over and over, did no harm in 12 runs.

**Found by.** An independent check of the running farm.

**Cause.** Winnow, and not Kestrel. While Winnow waits for a core, the hosts answer Kestrel's probes late. Kestrel rightly takes them for gone, withdraws their routes, and puts them back when they answer, over and over.
`grace` left the waits out, but added up the moments between them, as if a controller could not be harmed by a delay. It also left out at most an eighth of `grace` at each look, though looks come late on such a machine.

**Fix.** All of a wait is left out. A look notes an *upset* if the waits and lags since the last one, less the CPU that the run itself has used, were over half of the time.
A violation is blamed only half of `grace` after the latest upset, unless it has stood unchanged for that long while the controller had time to spare. If neither comes about, the run has no verdict, as one that was starved.

**Test.** `tests/testbed/settling/test_overload.py`. With the same busy loops for 40 s, none of 10 runs of Kestrel is now blamed, and each has no verdict.

**Cost.** On such a machine, a true bug whose violation keeps changing gets no verdict, where it was reported with a doubt. A harm that lasts, such as an exit for a lost lease, is [still reported with that doubt](a-paused-worker-failed-a-night.md).
