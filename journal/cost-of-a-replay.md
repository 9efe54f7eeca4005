# What one replay costs a one-core worker

**The problem.** A job is some 80 to 150 replays, nearly all of a handful of inputs, so fixed costs rule. A job lasts
under a minute on a large farm, and each of its workers must first load its trace. Workers should spend at most 5% of
their time outside replays.

**How we knew.** Every task now carries its times by activity, and every replay its phases ([docs/farm.md](../docs/farm.md)).
`python -m bench.task_cost` runs the real sandbox on one core, on a full-size trace of each of the ten bugs. Medians, in
seconds, on a shared 32-core machine:

| | Before (load 15) | After (load 89) |
|---|---|---|
| Loading, on a change of job | 1.03 | 0.09 to 0.11; 0.44 straight after a survey |
| A survey | 0.95 | 1.26, with the study |
| A miss: start-up, inputs, ending, tear-down | 2.38, 0.10, 0.33, 0.18 | 2.61, 0.11, 0.39, 0.20 |
| A hit's ending, which is `grace` | 2.17 | 2.29 |

The replay itself is no quicker, and what differs there is the load. On one-core VMs a start-up takes 1.36 s.

## Changing job

That second was 0.3 s of imports, 0.25 to decode 200,000 records and 0.35 to learn from them. Bursts were already read lazily.

| Option | Result |
|---|---|
| **Study the trace once** | Chosen. The survey saves what a pass over the whole trace gives (`replay/study.py`) as a blob. The others unpack only the blocks of the file that their candidate reads, which adds 0.05 to 0.25 s to their first plan, and so counts as replay. A lost or unreadable study is worked out again. On ten full-size traces, 60 plans were identical to those of the code before |
| A spare child, started when the worker is idle | Built first, and not enough. We had guessed that a worker changes job once in eight replays. On 100 one-core VMs it did for 39% of its tasks with 40 jobs, and for 60% with 7, since a job's wants come in rounds. Most changes cost 0.2 to 0.3 s, and 4.8% and 11.6% of the time lay outside replays |
| Keep the last few jobs' children | Not built: in those runs, 77% and 67% of the changes were to a job that the worker had never served |
| **A spare child that imports at idle priority** | Chosen. Even a miss leaves the core idle for long enough. At the ordinary priority it would only have moved the cost into the replay, and flattered the 5%. An unprivileged thread cannot get its priority back, so a thread of its own does the imports; and since kernels may share a core by session first, the session is lowered too. A spare that is not ready within 0.5 s is replaced |
| Fork each child from one that has done the imports | Not built: it would have to enter the sandbox after the fork, in code of our own |
| Fewer imports | No module stands out; with the collector off they take 0.29 s and not 0.31 |
| Save a log while the next replay starts | Not built. Only a batch has logs, and the answer must wait for its log anyway |

The spare must not disturb a race. The bare causes of six bugs, on one core each, alternately just after a change of job and not
(load 40): 47 and 48 of 48 reproduced, and a replay took 4.84 and 4.80 s. The two rounds before that gave 41 and 46, then 39 and 45, of 48.
The first had one miss on each side, and the rest were inconclusive; in the second, all were "Winnow was frozen", and all twelve stalls lay in the start-up,
most of them where 1,200 connections are dialled on a core that three replicas are booting on. The VMs had lost 0.5% of their replays to stalls. One no longer counts
if the controller has not yet touched any switch.

Assembling a result parsed a log 17 times, once in each function that wanted it. It now does so 6 times: 0.6 s, where the
same five logs took 3.1 s before, at another load; on a farm it had taken 2.5 s. The import of a graph library adds 0.2 s.

## The start-up: little to gain

We expected to find Winnow's own CPU here. Of the 2.4 s of CPU in a miss, 1.5 are the three replicas' and their keepers',
and Winnow's 0.9 are flat: sending 0.11, looking at idleness 0.13, dialling 0.11, the switches 0.11, the first check 0.04.

| Tried or weighed | Result |
|---|---|
| No look at idleness while the replicas boot | 2.9 s a miss with it and 2.9 without, in 17 runs each. Taken out again |
| Compile a target's Python files once | 20 to 50 ms a replica, for one language. Not built |
| A leaner keeper | 10 ms a replica. Not built |
| Answer before tearing down | At most 0.18 s, and only if the core has nothing else to do. Not built |
| Start controllers ahead of time | Not built, though it would hide 2.3 s from an idle worker. A controller would start with no attempt recorded, so a count of its starts could no longer show that nothing is run twice. And one that has stood waiting has moved its polls and timers on |
| Two replays to a core | A hit took 8.0 s and not 4.7, so 17% more of them in an hour, and 3 of 20 were inconclusive (load 55 to 90). The wait is what counts. Not built |

## `grace`: a short cut that lost

A hit sits out 2 s to prove that the controller will not mend it. The idea was to explore with a `grace` learned from the
recording, and certify with the full one. In ten recordings of about 200 settles each, the longest took 0.46 to 0.57 s. But the
same controller finds a failure whose reports were lost by a poll, within 0.9 s, and no recording had shown that.

`python -m bench.alternatives.short_grace`: with the learned 0.63 s a hit takes 4.05 s and not 5.53, and a build with no bug
is found guilty in 1 of 20 runs, against 0 of 20 (load 50 to 80). The batch would catch a false lead, but only at the end, and all that was
built on it would have to be withdrawn. A quarter off each hit did not seem worth that, with the target already met.

## Misses that took longer than hits

In `tenth-move` a miss took 7.3 s and a hit 5.7. The witness names the port of the ninth move, which came 3.4 s before
the violation, so each miss waited 4 s for a timer that does not exist.

Our first thought was to wait for nothing if a named input came just before the violation. But in `stale-retirement`, which
does have a timer, five or six named inputs are noise, and any of them could fall there by chance. Only a replay can tell, so the
smallest hit now says how soon after each input the violation came, and its parts wait three times that and an eighth of
`grace`, if that is less (`minimize/waits.py`). A batch waits in full.

Two pairs of `winnow minimize --no-topology`, all four with the exact cause:

| Seed | | A miss's ending, mean | Replays | Their seconds | Wait |
|---|---|---|---|---|---|
| 7002, side by side, three cores each, load 105 | without | 3.01 s | 111 | 883 | 467 s |
| | with | 1.40 s | 110 | 776 | 430 s |
| 6002, one after the other, five cores, load 50 to 80 | without | 3.72 s | 96 | 678 | 152 s |
| | with | 1.04 s | 114 | 788 | 168 s |

The endings are shorter in both. In the second pair a longer search and a busier machine outweighed that.
The bugs that do have timers came out minimal: `damping-expiry` and `stale-retirement` at medium size (20 of 20 further replays
each), and Heron's `late-sweep`, `retired-group`, `cached-trees` and `thin-digest`.

What it can cost: if some other input brings the violation at once in the smallest hit, where the recording needed a timer longer than
`grace`, the result may keep that input. It is still certified.

## The spare child, once idle time was skipped

The spare at idle priority lived on the time in which a replay waited for timers, and [little of that is left](skipping-idle-time.md). On an overloaded machine it was also seldom ready within its 0.5 s, and was then
killed and its imports done again. So the spare is now started at the ordinary priority when a task ends, which is the design that had lost above. It takes 50 lines fewer.

`python -m bench.alternatives.humble_spare WAY --size small --idle S`, on one core of a VM each, all six at once. These are medians over ten traces, of the three replays that each came after a change of job.

| Seconds to load, and for the whole task | No pause between tasks | 0.5 s between tasks |
|---|---|---|
| at idle priority, as before | 0.12 to 0.25; 1.00 to 1.32 | 0.02; 0.84 to 0.93 |
| **when a task ends** | 0.20 to 0.24; 0.97 to 1.14 | 0.02; 0.76 to 0.88 |
| no spare | 0.18 to 0.22; 0.82 to 0.97 | 0.24; 0.95 to 0.98 |

With a pause, both spares save the whole start. With none, the new one saves nothing, and the old one about 0.1 s of loading, which did not show in the whole task here. In an earlier run, while other cores were being loaded,
it did: 0.69 to 0.87 s against 0.77 to 0.84. A task that follows at once on the same job now shares its core with the spare for 0.2 s.
