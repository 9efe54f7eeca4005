# The check of a fix in two rounds

**The problem.** A true fix took two minutes on a farm, however many workers it had. The aim was 30 s. **It was missed: the check takes about 47 s on 20 workers.**
The check had six or more rounds: one replay, the result's pairs, its neighbours, each longer ending, and the finer delays. The client sent hundreds of jobs one by one, and slept before it asked about each.

**The design.** The rules of the verdict are as they were.

- A *hurried* check, on 14 workers or more, opens with all the result's pairs and with the replays that tell whether the race is narrow. All else is a second round.
- One ending replaces the ladder. It is cut short after 30 real seconds, and the verdict names how far it got.
- The client sends 16 requests at a time, and sleeps only after a look at an open job.

**The figures.** `winnow fixed --on-farm` on a true fix of Kestrel's `lost-update`, which needs 340 replays, with 20 workers and the whole farm on 27 cores. The builds took turns. The changes were not measured apart, and the new build has other changes to the farm.

| | First | Second | Third, on a starved host |
|---|---|---|---|
| `7fcf29cb` | stopped at 115 s, with 320 replays | 115 s | stopped at 115 s, with 103 |
| `54861460` | 47 s | 47 s | 103 s |

On three cores, `bench.false_fixes` on five fresh results found the bug still there in 5 of 5 unchanged builds, and in all 8 false fixes that it had judged when it was stopped. It did not get to the true fixes.

**What failed.** The measured build gave a hurried ending only 15 s, so that the whole might fit in 30. That reached 150 s of Kestrel's time, where the ladder had reached 300. A timer of four minutes would have passed for a fix, so every check now gives it 30 s.
That should fit within the second round on 20 workers, but was not timed again. With any number of workers, a controller with heartbeats now needs about 38 s.

**The roofline.** The new build's runs used about 1,080 core-seconds, of which about 120 were another benchmark's. So this farm was bound by its cores, and each of the 293 delays costs a cold start, a job, a log and an audit.
To play many delays on one start was not built, since a miss in a later round is no verdict. Nor was a stream of replays with no rounds: a night finds its jobs again after a crash only because its requests do not depend on timing.
