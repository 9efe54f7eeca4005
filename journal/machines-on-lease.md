# Machines on lease

## The problem

On 600 workers, forty jobs moved 14 GB to deliver 115 MB of traces, and the stores were at 90% of their cores. The farm added 0.8 s to a replay of 1.4 s, and 3.1 s at the 90th percentile.
Each core had a process with its own connection, cache and standing with each coordinator. A job met nearly every machine, and each change of job cost a new sandbox.

## What was built

| Change | Where |
|---|---|
| One agent for each machine, with one heartbeat, cache, outbox and entry in the roster | `worker/agent.py` |
| Sandboxes are parked at a change of job, and taken over by any worker of the machine | `worker/parking.py` |
| A job is confined to a few machines, and pre-emption clears whole machines | `coordinator/leases.py`, `placement.py` |
| A machine earns trust once, with all coordinators | `coordinator/census.py` |
| A target's `cores` hold several workers of one machine | `coordinator/crews.py` |
| Plans are made in threads, and the loop waits 20 ms for one at most | `coordinator/plan_throttle.py` |

## Each change by itself

`python -m bench.farm.leases` simulates 40 searches that arrive at 75 machines of 8 workers, all busy with campaigns. Stores and networks cost nothing there, so it shows counts, and what confinement costs in time. One run each, on seed 1.

| | Machines that fetch a trace | Workers that serve a job | Checks for each replay | Median and slowest wait, s |
|---|---|---|---|---|
| Agents only, with the earlier search | 58.5 | 127 | 0.75 | 20.6, 32.6 |
| All | 9.4 | 39 | 0.21 | 19.1, 32.3 |
| All, but leased machines are only preferred | 32.3 | 63 | 0.23 | 19.4, 31.1 |
| All, but each worker earns each coordinator's trust | 9.5 | 43 | 0.39 | 18.6, 28.3 |
| All, but bulletins wait for the tick | 9.6 | 40 | 0.22 | 19.8, 30.1 |
| All, with two further machines in place of three | 8.7 | 37 | 0.22 | 19.0, 30.9 |
| All, with 1.5 s of patience in place of 0.5 | 9.4 | 39 | 0.21 | 19.1, 30.1 |

Seeds 2 to 4 gave 9.4, 9.4 and 9.6 machines, and median waits of 19.3 to 21.8 s. So none of the differences in time means anything. The new search also asks for fewer logs, which is part of the fall from 0.75.

## Real replays

`python -m bench.farm.latency --machines 4 --cores 7`, with two fresh full-size traces each of Kestrel's `leaked-grant` and `stale-retirement`, on a quiet machine of 32 cores. The stores and coordinators had four of those.
Three runs of each, in turns, both with the earlier search. "After" also has a few other changes of that hour. The parts were not timed apart.

| | Before, at `64405475` | After |
|---|---|---|
| Added to a replay, median | 0.11, 0.14, 0.11 s | 0.09, 0.07, 0.08 s |
| The same, 90th percentile | 0.54, 0.63, 0.43 s | 0.29, 0.29, 0.25 s |
| Of the mean, fetching and loading | 58, 84, 54 ms | 22, 19, 19 ms |
| Bytes in the caches, over the traces' | 23.7, 26.5, 24.2 | 4.1 |
| From submission until the first replay is handed out, median | 2.4, 2.0, 1.7 s | 2.2, 1.9, 2.1 s |
| From the certificate to `done`, median | 1.3, 1.3, 0.9 s | 1.1, 0.9, 0.9 s |
| Median wait | 40.9, 38.6, 33.3 s | 34.0, 31.3, 31.6 s |

The stores were far from full in both, so this does not show the gain on 600 workers, which has not been measured. The first replay gained nothing: 1.3 s of its 2 are the survey's CPU.
An agent of four workers took 6% of a core during a search. None of more than seven real workers has been run.

## What was not built

| | Why |
|---|---|
| No referrals: every coordinator hears every agent, and takes free workers | Two would take one worker, and the loser has already logged an attempt. To ask first takes four messages, where a referral takes three. So a referral is still how a worker changes coordinators |
| One permit for all of a machine's attempts | Promise J8 has each attempt recorded before it starts. A round shares one write, and the wait for it was 2 to 7 ms a replay |
| Leases that reserve machines | A search's demand swings from 1 to 60 between rounds, so reserved workers would idle |
| Two machines assemble a result at once | It would save the 0.45 s of the check |
| The outline and the study in two processes | It would save about 0.5 s, but only beside an idle core, and would count a large trace's memory twice |
| Plans in other processes | Each needs a copy of the search. Threads keep the loop alive, but add no CPU |

## What failed

- **Checks bred checks.** While a spot check was open, that worker's next log was kept, and its check then kept the next. Trust by machine alone left 0.67 checks a replay. A log that was kept only for a doubt that has passed is no longer checked, which gave 0.41.
- **Clearing one machine first** gave both surveys' workers on one machine, and a lone job's first replay came after 1.0 s in place of 0.4. The first three victims are now on different machines.
- **A lost replay took 10.2 s to start again** in an old test, once the timing had shifted. Pre-emption had been stopping the tasks of dead workers, and then picking tasks too young to stop. Both are now left out.
- **A campaign with `cores` never ended,** in one of 160 crash schedules. The check of its clean run gathered its only crew on the machine that may not check it. Checks now take one worker, and 100 further schedules passed.
