# More urgent jobs than workers stopped each other for ever

**How it showed.** Four urgent searches went to three workers. After three minutes, 219 of their 222 replays had been stopped after about 2 s, none had a result, and the farm's other jobs had starved.

**Found by** an independent check of the farm's pages at 984b4db8.

**Cause.** Each job was due 0.6 workers. An urgent job that had stood still for half a second had its share rounded up, and could stop any task of a job that was beyond its own share. Every job with a worker was beyond its share, and the one that lost its worker was urgent in turn. The 2 s in which a hurried task is safe only set the pace.

**Fix.** Urgent searches now follow the rule that urgent campaigns already had: a job may stop others only for the whole tasks that it is due. A fraction of a worker is had by taking turns. So that it still starts within 2 s, an urgent job gets the same single head start as the first job of a new kind of failure.

| In simulated time: three workers, four urgent jobs and an ordinary one | Replays that the ordinary job finished, where it is due 12 |
|---|---|
| Before | 0 |
| Only whole tasks | at least 8, and so did each urgent job |

**What failed.** We also let a job whose task was stopped keep its next one for twice as long, so that no rule of stopping could ever go round in circles. That broke the promise that a new kind of failure starts within 5 s on a full farm of long replays. It was not needed either: beside another team's job of 2 s replays, four jobs of 60 s replays finished 14 in ten minutes without it, and 13 with it.

**Test.** `test_more_urgent_jobs_than_workers_take_turns_and_starve_no_other_job`.
