# Sharing workers by night

**The problem.** A night whose controller did not start kept all 24 workers from two nights that began just after it, for their whole 82 s.
All fuzzing had one queue, oldest first, and one claim at each coordinator. The first night's shifts filled every place, and never gave one up.

**The choice.** Each night has its own queue and its own claim. Campaigns outside a night are grouped by their build and network. A claim is charged for
the time for which it holds workers, however the task ends, so failed tasks count too. Three things were needed:

| Part | Why |
|---|---|
| Places among the active jobs are dealt out by night | otherwise a later night has no active job, and so no claim |
| Fuzzing's share is divided among the nights, and a night below its share, rounded down, takes a worker from one above it | on four workers with three nights, two nights with two each are within their shares rounded up, and the third would have none |
| A night's share goes first to its running tasks, wherever they are held | an even split among coordinators would stop a shift at one only to start a shift of the same night at another |

The parts were not measured apart. In simulation, with a first night whose tasks never end, on 3, 4 and 24 workers with one and three coordinators,
a later night had no worker in all six cases. Now each has a third of the workers, rounded down, within 10 s (`test_several_nights.py`).

**What it costs.** A night that begins stops some of another's shifts, as a search already could.

**On real controllers.** One run had eight sandboxed workers under three machines' keys, on a crowded machine, and did not trust one machine.
A night of 2 minutes on Kestrel judged 31 of 31 runs, of which 20 failed. Two got results that `winnow verify` accepts, after the night had ended and the other searches were cancelled.
A night of 19 minutes on Gannet, beside it, judged 55 of 55 runs, of which 18 failed. It certified none, at about 29 s a replay.
