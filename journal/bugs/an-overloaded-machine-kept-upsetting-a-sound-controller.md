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

**A run that overloads its own core.** On 1,600 switches and one core, the correct Kestrel was blamed in 1 of 12 runs of 40 s or more. Its leader missed its heartbeats, and each new one began to rewrite the tables. The threads waited for about half of the time.
That was no upset, since the run itself had used the core. To count all such waits would let three replicas in an endless loop excuse any violation. So they count only once Winnow has lagged in that run, if they take a third of the time, and while the violation keeps changing.
A toy shows the rule. Four further runs of Kestrel were clean, but the alarm is too rare for that to show that it is gone.

**Such a night stays unjudged.** We weighed calling the run lost once its replays are all clean. But a delay is also what opens a rare race, so a loaded farm would then pass the very bugs that it is best at finding.
