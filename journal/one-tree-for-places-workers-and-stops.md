# One tree orders places, free workers and stops

**The problem.** Admission had separate quotas for groups, teams, urgent jobs, campaigns' plans and a night's new failures. Pre-emption had four pickers. Free workers went by one flat debt for each job. An independent check of the farm's limits at 8211b88c starved a team, a search, a campaign and jobs of replays, each in a gap between those rules.

**The design.** Every job has a place in one tree: team, priority, kind, night or group, lane, job. Two jobs are compared where their branches part.

| Decision | Rule | Module |
|---|---|---|
| Which job begins | Places are divided down the tree, and a branch below its part gets the rest at once | `places.py` |
| Who gets a free worker | The branch that is more seconds behind its share | `accounts.py` |
| Whose task stops | The branch above its share gives to the other. What the stop costs decides how short the other must be | `victims.py` |
| That a task ends | After a stop, the job's next try is safe for twice as long | `preemption.py` |

**Options that were weighed.** The first three were worked out on paper, and not built.

- *One flat debt in worker-seconds, with no charge for the next task.* Debts fade, so a share of 0.01 is never owed more than 3 s. Any time that nobody got raises all larger shares above that, and the small one starves.
- *One flat debt, divided by the share.* Nothing starves, but a team of 60 jobs with replays of a minute takes most of the time from a team with one cheap job, since each debt fades or ends with its job.
- *A task that was stopped once is never stopped again.* A few runs of hours would then hold a small farm against every urgent job. Hence the doubling, and the limit of half of the workers.
- *A night's claim at one coordinator gives way only if that claim is above its own share.* This was built first. The main job's latest first replay came after 1.5 s in place of 0.45, and its median was 23.2 s in place of 20.6. A night is now judged as a whole.
- *An urgent job may stop any task that is above its share.* This too was built. A new kind of failure then still stopped the only campaign whenever the replays beside it were in their first two seconds. It now stops a run only if that leaves fuzzing no worse off than the searches, or the searches have no worker.

**Figures.** In six random mixes of two or three teams on 3 to 6 workers, each team had 91 to 103% of its share over 400 s. The earlier scheduler fails one of those six mixes, and each of the narrower tests beside them.

The main job was compared with `python -m bench.farm.leases`, which simulates 40 searches on 600 workers that are all fuzzing.

| Seeds 1 to 5 | Before | After |
|---|---|---|
| Median search, s | 20.6, 20.3, 20.5, 22.7, 21.4 | 20.8, 21.2, 21.1, 23.2, 20.4 |
| Slowest search, s | 30.9, 31.2, 30.5, 35.5, 34.3 | 32.3, 33.6, 33.6, 31.1, 32.5 |

The means differ by about 1%, which is less than the seeds do. The coordinators' CPU was measured on a busy machine, and is scaled here by the time that the unchanged planning took. To pick a job for a free worker takes about 60 µs in place of 42, a tick 10 ms in place of 9.4, and a look at the queues 2.6 ms in place of 1.8.

**What is left.** The places for samples and for checks of first diagnoses are still counted for each team by rules of their own. For a minute after a machine is lost, jobs that have waited long go first whatever their team's share. A shielded run can keep a job that needs its very machine waiting for twice as long as the run's last try.
