# What a starved replay may prove

**The problem.** At a load of 50 to 90 on 32 cores, one result had shown a violation with its bug switched off. And six
workers on two cores had ended a job `not-certified`. The rule until then: starvation makes a *miss* inconclusive, and a hit
counts however starved the run was.

## Starvation is a fault of its own

We replayed small results on one core, together with busy loops, on a machine whose load was 60 to 100 besides.

| Replayed | Busy loops | Replays | Violations |
|---|---|---|---|
| results, with every bug off | 2 to 4 | 10 | none |
| results, with their own bug off and the nine others on | 6 and 14 | 4 | 2, and `rollback-order` fired in a third |
| the result of `rollback-order`, without its partition | 1 | 16 | none |
| | 3 and 5 | 7 | **5, each counted as reproduced** |

Winnow carries the replicas' heartbeats. When it gets no core for a quarter of a second, they are partitioned, and elect a new
leader. `rollback-order` needs just that. The benchmark that saw the violation had left the nine other bugs on, and
counted violations of inconclusive replays too. So that is very likely what it saw, though its log is gone.

The last row is worse, and was ours: a false hit, which would have let the search drop an input that is needed. In all five,
Winnow had been frozen for 1.5 s or more in all, and the crash came before the first input.

| Rule | Why not |
|---|---|
| No hit counts if a miss would not have | a controller that keeps its own core busy always makes Winnow wait, and could never be minimized. And the 16 runs that waited 6 to 20 times as long as they ran, with no freeze, showed nothing false |
| No hit before the first input | a controller may crash on a timer, with no input at all |
| **No hit if the run lacked CPU, and was also frozen, changed its master unprovoked, or had had no input** | chosen |

We had expected a violation that was only slow to be mended, with the grace running out. We saw none: the grace is
already lengthened by the time that was spent waiting for a core.

## A second wrong answer, found by thinking about the first

In a batch of five, a starved miss was replaced and a starved hit was kept. With up to 15 replacements, an overloaded machine
could certify a lead that hits one time in four. Now a starved hit is replaced too. It still makes a lead.

## Giving way

An attempt *was starved* if it lacked CPU, and Winnow waited for a core longer than the whole run used one, so that the controller
itself cannot be the reason. Such an attempt counts towards none of the limits at which a search gives up, but for its 5,000
replays. Its worker rests for a random time, up to a bound that grows with each starved replay and fades with each sound one.
In a simulation of four jobs on a machine with room for three replays (one seed for 6 workers, two for 20):

| The bound grows by | fades to | up to | 6 workers: starved, time | 20 workers |
|---|---|---|---|---|
| 2 | 0.5 | 120 s | 20%, 379 s | 57 to 58%, 596 to 601 s |
| 4 | 0.5 | 120 s | 13%, 393 s | 47 to 49%, 497 to 503 s |
| **4** | **0.8** | **120 s** | 11%, 376 s | 41 to 44%, 443 to 491 s |
| 4 | 0.8 | 240 s | 8%, 326 s | 34%, 424 to 439 s |

The last row is better while the crowding lasts, but would leave a machine idle for up to four minutes after a passing load.
`winnow minimize` has one process to decide, so it simply runs fewer replays at a time. It must end by itself, so if lone replays
keep starving it goes back to the old rules. A farm waits.

A real farm of 8 workers on two cores, with two small jobs, once each way, on a machine whose load was 65 to 100 besides:

| | Inconclusive | Missed | Reproduced | Both done, and right, after |
|---|---|---|---|---|
| before | 358 | 0 | 68 | 716 s |
| after | 60 | 81 | 69 | 623 s |

So the old rules got through this time, without a single miss that counted.

This rule turned out to void true hits on one core. [Long turns](long-turns.md) tells how that was mended, and what
`record` and `fuzz` now say of a violation that starvation may have provoked.

## A test that passed for the wrong reason

`test_a_replay_among_busy_programs_says_that_it_was_starved` put two busy programs on a replay's core. It passed among the other tests, and failed
alone, as on two cores. Linux shares a core among sessions, and the replay's session was also the one that ran the other tests, so they were what starved it. Alone:

| Busy programs | Winnow's wait, over the whole run's CPU | Of 18 replays (36 with two) |
|---|---|---|
| 2 | 0.6 to 0.8 | a third missed, which is the right answer; the rest inconclusive; none starved |
| 3 | 0.8 to 1.0 | all inconclusive; none starved |
| 4 | 1.0 to 1.2 | all inconclusive and starved |
| 6 | 1.4 to 1.6 | the same |

The code from before [the long turns](long-turns.md) called none of 27 starved with two, either. We left the rule: a worker that rested whenever it had a third
of a core would hardly work on a small machine. The test now has a session of its own and six rivals, and another pins both thresholds.

An independent review agreed, and named a risk in the rows for two and three. Those replays are inconclusive without being starved, so they count
towards a search's limits, and a job on such a machine could end uncertified. That has not been seen, nor ruled out.
