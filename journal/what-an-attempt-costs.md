# What an attempt costs a coordinator

Three coordinators should hand out 2,000 attempts a second to 1,000 workers, each within 70% of a core. That
leaves 1.05 ms for an attempt: its plan, its write to the ledger and its messages. **They now take about 1.2 ms.
The rate is reached only at some 90% of a core, so the aim is missed.**

`python -m bench.farm.scale --seconds 40`, on a quiet machine of 32 cores: traces of 2,000 inputs, 5,000 jobs queued, and
50 clients reading status. Each row is one run.

| | On offer | Attempts a second | Each coordinator | For an attempt | Memory |
|---|---|---|---|---|---|
| before (`c1e91fb`) | 2,222 | 1,160 | 59-68% | 1.6 ms | 950 MiB, rising |
| a first try, with cheaper plans (`3deee58`, 50 s, `--replay-s 0.4`) | 2,500 | 1,540 | 97-98% | 1.90 ms | 417 MiB |
| after (`c2f204e`) | 2,222 | 1,879 | 75-83% | 1.24 ms | 305 MiB |
| the same, 30 s, under a profiler | 2,222 | 1,895 | 72-79% | 1.21 ms | |
| the same, `--replay-s 0.3` | 3,333 | 2,315 | 88-93% | 1.18 ms | 290 MiB |
| the same, `--coordinators 5` | 2,222 | 1,979 | 68-71% | 1.75 ms | 242 MiB |

The first two rows had 310 to 340 jobs active, and the others about 215. A job takes about 165 replays. Of 1,948 results in
the runs of 40 s after the change, 1,943 had the size of the planted cause, which comes in nine replays of ten. On a machine with a load of 90, the
same code managed 930 a second, at 2.2 ms each.

Memory is flat. In eight minutes at a load of 117 (`--seconds 480 --workers 400 --jobs 4000`), 1,550 jobs ended, and the largest
coordinator held 252 MiB at each of five looks. Ten of those jobs did not end with the size of their cause; we did not look into why.

## Plans

A plan took 5.1 ms, and we had thought of it as the cost of belief propagation. That was a tenth of it. Most went into
building the same frozensets again: the lead's pairs, their priors, and what each earlier trial lacks.

A set of inputs is now the bits of one integer, and what follows from a lead alone is worked out once for each lead.
The belief keeps odds in place of their logarithms. That gave 1.0 ms, on a busy machine as before, and six searches of 2,000
inputs asked for the very same replays. An open search takes about 1.2 MB, where it took 10.

We did not carry the belief from one plan to the next. It would save two sweeps of three, but only while the lead stays the same,
and a plan would no longer be a function of the log. Nor are subsequences packed in the ledger or on the bus: encoding the log's entries
is about 1% of the profile.

## Cheaper plans made it worse

With plans at a fifth of the price, an attempt cost *more*, and coordinators were full. Planning was held to a quarter of
the time, by making searches wait. A worker whose search was waiting went to another job, often by way of another coordinator, and took the
task that was meant for that job's own worker. 87% of replays were of another job than the one before. With
real workers, each of those would have loaded a trace. These went in together, so we cannot say what each is worth:

- A search plans at once when it has nothing left to ask for. Under strain it plans further ahead, up to 12 attempts, and waits only
  if planning takes over 40% of the time. Asks beyond 12 are speculative, and a full farm had been throwing them away.
- A worker is as slow to leave its coordinator as its trace. Jobs are ranked once for each bulletin, and not for each worker.
- Calls are taken every 10 ms if they come faster, and with over 100 jobs the tick slows from 0.1 s to at most 0.25 s.
- 220 jobs are active on 1,000 workers, and not 333.

Now 28% change job. Planning is 43% of what is left (the belief 12%), writes to the ledger 10%, and nothing else stands
out. More coordinators help little, since each uses its slack to plan more often, and hears of every job.

## A second try, which gained little

The same benchmark on a quiet machine, old (`b79f217`) and new (`9273a26`) alternately. **The CPU did not change beyond the noise.**

| | Attempts a second | The busiest coordinator | For an attempt | A worker's gap, in the median |
|---|---|---|---|---|
| old | 1,930; 1,890; 1,915 | 79; 83; 80% | 1.21; 1.28; 1.21 ms | 54; 59; 54 ms |
| new | 1,945; 1,912; 1,970 | 80; 81; 79% | 1.21; 1.24; 1.18 ms | 37; 45; 37 ms |
| old, `--replay-s 0.4 --seconds 30` | 1,978 | 81% | 1.22 ms | 79 ms |
| new, the same | 2,081; 2,128 | 81; 82% | 1.14; 1.13 ms | 48; 43 ms |

With 2,222 on offer, 2,000 also needs a mean gap of 50 ms, and it is about 65. The profile is flat: no function
has over 6% to itself. A plan serves 3.4 attempts, and 86% of its asks are used, so there is little waste to cut. What went in:

- An input pass that is done is kept until its evidence changes, a cut's bits are not made twice, and NumPy is called less.
  On a recorded run of 4,106 plans, taken in turns in one process, the search took 0.82 of the time. In 500 seeded
  searches of the noisy fake (8 to 2,000 inputs, rates of 0.3 to 1, races, timers, restarts), all 175,260 plans equalled the old code's.
- The mere end of an attempt waits for the next permit's write, or for a tick. There had been 1.19 writes for each attempt.
- Calls are taken every 4 ms, and not every 10. That is where the gap went, and perhaps the CPU that the rest had saved.

Tried and left, in single runs of 30 s:

| | For an attempt | |
|---|---|---|
| calls every 1, 4, 10 or 20 ms | 1.20; 1.16; 1.15 and 1.23; 1.17 ms | gaps of 33; 34; 49 and 59; 66 ms. We had expected larger batches to be cheaper |
| not even reading the bus for 8 or 16 ms, to be woken less | 1.26; 1.21 ms | no gain |
| writing through the ledger's leader, as in the two rows above, or through any store | 1.14 to 1.19 ms without | no gain on one machine |
| huge pages for `malloc` | 1.18 ms | no gain, though it had taken a fifth off the recorded run |
| one transaction for the catalog's whole life | about 2% less, by the profile | a full disk then leaves the database malformed, and today it does not |

We were misled once. The first run of the old code, on a machine that had just started, gave 1.40 ms, and the next, of the new code, 1.15.
Only the alternation showed that this was no gain of 18%.

Two designs would remove a large part, and neither was built: the belief in compiled code, which ends Winnow's being pure Python; and
[several attempts to a write](gaps-between-tasks.md#options), which changes what the search knows when it chooses.

## Waiting

`python -m bench.farm.delays`: 200 stand-ins, 60 jobs, replays of 2.5 s, and 1 s to load a trace. A new job is now announced at once,
and idle workers are placed as soon as there is a task, where each of those steps had waited for a tick.

| | Submission to first replay, less the load: median, worst | A worker that stays with its job waits | Workers' time: waiting; loading |
|---|---|---|---|
| before, at a load of 83 | 0.72 s, 1.07 s | 91 ms | 4.0%; 5.0% |
| after, at a load of 91 | 0.46 s, 0.81 s | 115 ms | 4.4%; 2.6% |
| after, on a quiet machine (`3deee58`) | 0.28 s, 0.39 s | 16 ms | 0.6%; 0.8% |

That wait is the write that earns the permit, and we did not shorten it. Batching calls has since added up to 4 ms.

On a farm with room, most loads were for speculation: a free worker went to whichever job had the fewest guesses running.
It now stays unless its own job has more than about twice as many, and a job that only seeks a smaller topology takes no worker from an open one. In simulated
time (20 jobs, 300 workers, nine seeds) loads fell from 0.51 to 0.37 for each replay, and a result took 46 s, against 47.
