# One verdict for a night, and control runs

## The problem

Three findings had one cause: the farm did not know how each run had ended.

- A night on spot machines passed with no complaint, although 18% of its workers' time was reported. A shift reported only at its end. On 600 workers, three nights each lost 240 to 308 shifts with no machine lost.
- `winnow night` worked its verdict out in the client, so the pages showed nights as clean that had exited with 1 or 3.
- Three sets of rules guessed whether a machine or the build had spoilt a run: further starts on the worker, answers held back while a machine was retried, and a test of chance over a night's counts. Five known issues were gaps between them.

## The verdict

The coordinator computes it from the table of outcomes, and stores it in the night's record in the write that ends the night.
To compute it at each request is simpler, and wrong: under `--fail-on new`, a night that passed with an old bug would turn red on the day that bug is fixed.

Two measures decide whether enough was judged, since each misses a case. The share of lost runs misses workers that are pre-empted before any run ends.
The share of time misses many short runs that are lost. The coordinator measures the time, so no worker can overstate it.
The limits, 15% of runs and half of the time, are a judgement. They have not been tried on 600 workers.

## Reporting runs

A worker calls its coordinator every second, so the counts ride on that call. Clean counts go into the ledger once a minute, which is 10 writes a second for 600 workers. A run that may speak against the build goes in at once.

Four simulated workers, half of which are replaced every minute, one run of each:

| Runs | Replacement | Now |
|---|---|---|
| 7 s, for 15 minutes | SIGTERM | Every finished run is counted. It passes |
| 7 s | killed | One run is lost for each of 26 deaths, about 6%. It passes, and says so |
| 35 s | killed | Over 15% are lost. It is unjudged |
| as long as a shift, for 2 hours | SIGTERM | 7% of the time is judged, or 16% if the victims are drawn at random. It is unjudged, where the release before passed both with no complaint |

The limits alone turn the last case from a pass into "unjudged". Reporting is what lets the first two pass under those limits.
What the fuzzer has *learned* in a shift is still lost with a killed worker. It is too large for a call, and costs only time.

## What the control is

| Control | Why it is not enough |
|---|---|
| A minimal controller in Python | It runs on a machine that lacks the build's libraries, so a correct build would be blamed there. The fault run `sicken-a-worker` has such a worker |
| The controller's last good build | A new controller has none |
| The build itself | One that fails half of its starts is excused half of the time |

So fuzzing uses all three, in that order, and the last two only for a run that went wrong before its first input. With no earlier build, four failed starts in a row still look like an unfit machine.
A control cannot see trouble that has passed. So a run whose machine stalled, or whose disk another program may have filled, stays unknown and is no finding.

## What failed

**Controls for the replays that check a fix.** Their held answers were first replaced too, with the trace's own build as the control. `sicken-a-worker` then broke a promise:
a controller started six times for two recorded attempts. That job also stood still for 63 s, since each control waited out `startup`.
Every start of a build in such a job must be in its log, so only the coordinator can order one. Those replays keep their held answers, and get only the minimal control.

**Benching.** A new test of a build that starts nowhere never ended. Three failing workers were benched in turns, so one was always free, and the task never reached the fourth, which called another coordinator.
Three or more suspect machines are now benched together. The job then ends after 34 s.

## What it costs

A worker makes one control run when it joins. A failure that a pause may have caused now leaves its night unjudged, where a clean search used to excuse it.
So does a run that was still busy on a troubled machine, unless other programs are known to have taken its cores.
