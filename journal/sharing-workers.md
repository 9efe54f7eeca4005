# Sharing workers among jobs

Forty jobs whose replays cost from 0.5 to 15 s must each get within 20% of an equal share over any two
minutes. They are spread over three coordinators, none of which is in charge, and a worker that changes
job has to fetch and parse another trace.

Each coordinator sends the others its jobs' demands ten times a second, and all work out the same max-min
shares. A worker calls one coordinator, which gives it a task or refers it to another. Lending each
coordinator a quota of workers was the other idea, and was not built: with 40 jobs on 8 workers, the
quotas are fractions.

## Which job gets a free worker

`python -m bench.alternatives.scheduling`: simulated time, 1 s to load a trace. Each cell is the least
and the most that any job got in any two minutes, and then the part of the workers' time spent in replays.

| | 16 workers | 60 workers | 150 workers |
|---|---|---|---|
| the job most workers short of its share | 0-250%, 100% | 67-134%, 99% | 79-107%, 99% |
| the job that is owed the most time | 81-140%, 80% | 91-110%, 89% | 97-103%, 97% |
| owed the most half a task from now; a worker never stays | 45-162%, 69% | 56-129%, 76% | 68-124%, 78% |
| the same; it stays unless another is owed 2 s more | 81-138%, 80% | 95-110%, 93% | 98-102%, 97% |
| **the same, 6 s** | 70-135%, 91% | 95-107%, 97% | 98-103%, 99% |
| the same, 15 s | 50-146%, 96% | 89-113%, 98% | 96-103%, 99% |

We had guessed 2 s, the cost of a switch. 6 s is as fair with 60 workers, and wastes less than half as much.
Nothing meets 20% with 16 workers: a share of two minutes is then 48 s, or three of the dearest replays.

## What that broke

With 55 jobs on 12 workers, an independent check saw a job stand still for over 30 s after its
coordinator was killed: it was taken over in 9 s, and then waited its turn. A job that is taken over now
goes first, and pre-empts after 5 s. The same check then failed again, at 36 s, with two stores lost and
no coordinator. We blamed staying: at a fifth of a worker, 6 s more for one job is 30 s of waiting for it
afterwards. That was the smaller part. The jobs that held workers during the stores' election were charged
for those 6 s, and paid them back at a fifth of a worker. So nobody was charged while the ledger was
stalled, and staying is scaled down when shares are small (so the first column above no longer applies).
The same faults then cost 22 s.

That mended one cause at the wrong depth. On 12 separate machines the check found jobs standing still for
34 to 59 s, this time after their workers had waited for a blob. The test for a stalled ledger is gone
from the scheduler. A task is charged the time of its replay and at most 1.5 s more, whatever held it up.

## Who gives way

A job that is short of its share stops tasks that hold a worker only because nobody needed it. Speculative replays went first, since a campaign's run has more to lose. On a busy farm
[131 of one job's 282 replays were stopped](rounds-of-a-search.md), and a worker that comes free goes to a speculative replay before a campaign, so the next to be stopped had only just begun.

`python -m bench.alternatives.giving_way --seed 2011 --runs 20`: simulated time, 8 failures on 120 workers that are full of campaigns of a minute. Means, with their standard errors.

| The failures come | First to be stopped | Median wait | Slowest | Speculative replays stopped, for each job | Campaigns ended in 4 minutes |
|---|---|---|---|---|---|
| at once | speculative replays | 43.1 ± 1.1 s | 118 ± 6 s | 31 | 329 ± 5 |
| | **campaigns above their part** | 41.8 ± 1.0 s | 113 ± 8 s | 8 | 332 ± 3 |
| 10 s apart | speculative replays | 43.3 ± 1.2 s | 122 ± 8 s | 52 | 336 ± 5 |
| | **campaigns above their part** | 38.5 ± 1.0 s | 100 ± 7 s | 3 | 291 ± 5 |

Campaigns now go first. When failures come one by one, that takes a tenth off the wait, and costs an eighth of the fuzzing meanwhile. **When they come at once, as in the main job, the gain is within the noise.**
Seeds 2001 to 2010 gave the same medians to within 1.5 s, and a slowest of 122 against 91 s at once, and 107 against 89 s one by one. On four tuning seeds, with no suspects to help any search,
the slowest was no better: 97 against 99 s, and 107 against 128 s. Campaigns still keep their tenth, and a night's own searches do not speculate, so they lose nothing to those.
The stand-in's replays all take as long, whatever they keep. The new order has not been timed on a real farm.

## Planning is what fills a coordinator

The first run with 1,000 stand-in workers planned a search again after each answer. The coordinators fell
so far behind that they took all five stores for gone, and refused clients. Planning now gets at most 30%
of a coordinator's time; a search that has had to wait plans further ahead. One plan is bounded too, or
a huge trace would have had each coordinator in turn taken for dead. Looking at every job for each free
worker took another 16% of the profile, so a worker now stays without a look if its job is at least as
needy as the last one chosen.

It is still planning that sets the limit. `python -m bench.farm.scale` offers 2,200 attempts a second
from 1,000 stand-in workers, and three coordinators get through 1,250 to 1,540 with traces of 2,000 inputs
and about 1,670 with 200, at 60 to 85% of a core each. The aim was 2,000, at 70%. A plan costs about 0.8 ms
for each replay that it asks for. Making Python's collector run less often changed nothing that we could
measure, and was taken out again.

Runs of 20 s had hidden a leak. In one of five minutes a coordinator grew steadily from 372 to 1,008 MiB:
every job that was done stayed on for up to five minutes to look for a smaller topology, and on a full farm
it never got a worker. Now at most 20 stay on in each coordinator, and the same run holds at 202 MiB. With
2,000 inputs, the 110 open searches of a coordinator take 1.1 GB, which is flat but not small.

Planning has since been reworked: see [what an attempt costs](what-an-attempt-costs.md).
