# Gated replay

This is the first gate, which [one causal graph](one-causal-graph.md) has replaced. Commit `4488833` holds it, with the
designs and benchmarks that are named here.

**The problem.** A bug must come back on a fresh, nondeterministic controller, from the whole of a
200,000-event trace and from any part that holds its cause. STS walked the recording as one list, and
took 3,815 s to replay 13,714 events that had been recorded in 15.

**The idea that avoids it.** Almost none of the events matter. What matters is where each *input* fell
among them, and the order of a few deliveries. So the gate does not replay messages at all. It lets
the controller run freely, asks only "has a message of this sort come since the last input?", and
forgets everything at each settle. [docs/replay.md](../docs/replay.md) has the rules.

## Five designs

`python -m bench.replaying run --design ... --variant whole 10%`, on 8-core VMs, each answer checked
against the controller's own notes. The shares leave out the bug that is flaky by design. The simpler
designs are in `bench/alternatives/`. All of them follow the master, so only their own idea is on trial.

![Reproduction rate and time against the length of the trace](gated-replay.png)

| Design | Whole: small | medium | full | Cause and 10%: small | medium | full | Time, full and whole, over the recording's |
|---|---|---|---|---|---|---|---|
| **the gate** | 100% | 100% | 100% | 100% | 100% | 100% | 1.13 |
| timing alone | 63% | 68% | 70% | 63% | 69% | 64% | 1.01 |
| a total order | 56% | 0% | 0% | 33% | 0% | 0% | stopped at 10.7 |
| only exact prints | 61% | 54% | 60% | 46% | 46% | 47% | 3.37 |
| only loose prints | 97% | 94% | 92% | 98% | 94% | 96% | 1.14 |

Each share is of 90 replays (450 for the gate, full and whole; 18 for the total order). The gate ran on other seeds, 8
to a VM, and the others 12 or 16 to a VM.

- **Timing alone** brings back the bugs that are no races, and 41% of the races (124 of 300). It also
  sits out the whole recording however little is kept, so a search would gain nothing from shrinking.
- **A total order** waits 0.1 s for each recorded message that another path has made needless. Small
  traces take 36 times their recording, and the lateness hides some bugs. After 300 s it was
  47% of the way through a medium trace and 14% through a full one, when it was stopped.
- **Exact prints** never match a message that holds a term or a cookie, so every aimed input is late.
- **Loose prints** are nearly as good as all three layers, which we did not expect. Counting from the
  last input leaves few candidates, so the type is usually enough. They lose where several switches
  do the same thing at once, as in `half-handshake`. The masked layer earns its keep by saying what an
  event is *not*, and by finding a dropped message in a shuffled batch.

## The figures

Ten bugs on ten fresh seeds at each size: 100 replays for each figure and size, and 50 of each bug, whole, at full size.
Eight replays at once on 8-core VMs, first free to move, and then each pinned to one core with its controller.

```text
python -m bench.replaying run --seeds 101-110 --jobs 8 --size full --variant whole --repeats 5 -o a.jsonl
python -m bench.replaying run --seeds 101-110 --jobs 8 --size small medium --variant whole -o a.jsonl
python -m bench.replaying run --seeds 101-110 --jobs 8 --size small medium full \
    --variant 50% 10% 1% 0% bug-off less-one -o a.jsonl
```

The pinned runs add `--one-core`, with seeds 201 to 210.

| | Aim | As many as cores | And each on one core |
|---|---|---|---|
| The whole trace comes back: small, medium, full | 95% | 90/90, 90/90, 450/450 | 90/90, 88/90, 449/450 |
| The worst bug, at full size | 80% | 50/50 | 49/50 |
| The cause and 50, 10, 1 or 0% of the rest is wrongly missed | 5% | 0 of 1,080 | 2 of 1,080 |
| The same is inconclusive | 5% | 0 | 0 |
| The flaky bug comes back (its bare trigger fires 65% of the time) | | 118 of 190 | 131 of 190 |
| Reproduced with the bug off, or less one input | never | 0 of 600 | 0 of 600 |
| Noise hid the bug, or gave it another cause | | 0 | 0 |
| A full replay's time over its recording's, in the median | 1.25 | 1.13 | 1.14 |
| With 1% kept: time beyond start-up, the bug's timer and `grace` | 5% of a full replay | 1.75 s: **5.2%** | 1.73 s: 4.8% |
| Winnow's own CPU an event: median (worst) | 80 µs | 58 (87) | 56 (81) |
| Its memory | 500 MB | 163 MB | 162 MB |

The corpus keeps its noise off the cause's own switch and hosts, which is why noise never hid a bug. See the last
section for traces that nobody arranged.

### Measured again at `e779f05`

On a 32-core machine that ran nothing else, alternately with the earlier `c1e91fb`, whose figures are in brackets. Each
commit recorded its own traces. The earlier one replayed only the whole and 1% in the first three runs.

```text
python -m bench.replaying run --seeds 8501-8503 --jobs 32 --size full --variant whole 10% 1% 0% bug-off less-one -o a.jsonl
```

The same on seeds 8507 to 8509, and with `--one-core` on 8504 to 8506. That last run went badly, so both commits ran it
three more times, with `--variant whole 1% bug-off less-one`. All runs are counted.

| | Aim | As many as cores | And each on one core |
|---|---|---|---|
| The whole trace comes back | 95% | 54/54 (54/54) | **83/108** (108/108) |
| The cause and 10, 1 or 0% of the rest is wrongly missed | 5% | 1 of 162 | 0 of 162 |
| The same is inconclusive | 5% | 0 | 0 |
| The flaky bug comes back: whole; pruned | 65% | **0/6** (3/6); 8/18 (3/6) | **1/12** (6/12); 10/18 (8/12) |
| Reproduced with the bug off, or less one input | never | 0 of 120 | 0 of 240 |
| Inconclusive with the bug off | | 0 of 54 | 40 of 108 (24 of 81) |
| A full replay's time over its recording's, in each run's median | 1.25 | 1.15 (1.13 to 1.17) | 1.18 to 1.22 (1.06 to 1.17) |
| With 1% kept: time beyond start-up, the bug's timer and `grace` | 5% | **5.7%** (5.9 to 6.0) | 4.9 to **5.2%** (5.0 to 5.5) |
| Winnow's own CPU an event, in each run's median | 80 µs | **86 to 89** (92 to 95) | 76 to **82** (71 to 77) |
| Its memory | 500 MB | 157 MB | 161 MB |

**On one core, the whole trace now misses its aim.** None of the 25 was called a miss: all were inconclusive, because
Winnow had been frozen for 0.3 to 0.6 s. Our first guess was a stall of the whole machine, but a process that watched for
one saw none. Both commits freeze, as the replays with the bug off show. The difference is that since `ad5e6b7` a
freeze also voids a hit, since it partitions the replicas.

In those freezes Winnow uses little CPU: it is waiting for the core that its own controller has, mostly just after it has
started a replica or written to hundreds of sockets. This kernel shares a core by session first. Each replica has a session of its own, and the benchmark's
32 replays have one between them. On a worker each replay has its own, and `--own-session` does the same: **73 of 81** then came back, which still misses 95%
(seeds 8504 to 8506, three repeats, partly beside the test suite). So sessions are only part of it. Voiding a hit only when a freeze
has had a visible effect, such as an election, should mend the figure. That weakens a guard against false hits, and has not been tried.

We do not know why the flaky bug came back so seldom from whole traces. With `--own-session` it was 2 of 9; in a trial by hand on fourteen other
recordings, each pinned and in its own session, 11 of 14.

[Long turns](long-turns.md) takes up both, and has the latest figures: 162 of 162 on one core.

## What went wrong on the way

1. **Pruned replays were no quicker.** With a tenth of the inputs, a full trace took 1.3 times its
   recording. Pruned lines passed their `after`s on to the next kept line or settle, with generous
   timeouts, and some work had been taken for chatter, which is waited for a whole `grace`. A pruned
   line's events are now awaited no longer than they were in the recording, and before a settle not at
   all unless a hold needs it. That gave 0.45.
2. **"Three steady beats" is not periodic.** In 10 s of fuzzing, flow-mods fall into a steady beat by
   chance. Chatter must also never rest.
3. **Waiting for more made it worse.** An input that is aimed at a message also waited for everything
   else that had happened to come first, and by then a window of 1 ms had closed: `half-handshake` came
   back in 32 of 40 small and medium replays. The message that it is aimed at is now held until the rest
   has come. If it is a log line, which cannot be held, the input goes at once.
4. **A type is not enough without its part.** A drop that had caught the master's ROLE_REQUEST caught a
   backup's. Telling the master's events from the others', and a handshake's questions from polls, took
   the fuzzer's own finds from 116 to 130 of 160 whole-trace replays (`python -m bench.replaying.found`).
5. **A timer leaves no mark in a busy trace.** Two bugs fire a second or two after their cause, while
   noise goes on, so no line has a `wait`. Keeping the recorded gaps would make every replay as long as
   the recording. Instead the replay asks the witness: if the last input on what it names came well
   before the violation, it lingers that long at the end. That costs only the misses.
6. **"The same violation" was too strict,** twice. Pruning a move of the *sender* changes the switch at
   which a frame finds no entry, and pruning a move of the *addressee* changes the stale port. The search
   kept needless inputs, and reported its own bug as a finding. Both now go by the host that is cut off.
7. **An export lost a wait.** An awaited event that timed out was, in effect, a pause, but the log said
   neither. The log now has the time that each line really waited.
8. **Winnow froze itself.** On one core, 14 of 90 full replays with the bug off were inconclusive, since the
   loop had stood still for 0.3 s or more: a full garbage collection, over the parsed trace. With that heap frozen
   for the run it was 0 of 90, and the whole trace and 1% of it came back 90 of 90 times each. The table above is
   from before this change.

## Where we left the first design

- **No new reference.** The plan was to make each reproducing replay the reference for smaller
  candidates. It was not built: the bare cause already comes back from the original trace, as above.
  Without it an ordering has one id for the whole search, and a worker needs only one trace.
- **Volatile fields are learned from one run,** and not by comparing two. A field that names something
  in the topology is stable, and a counter or a nonce is not. A second run would double the cost of the
  first replay, and make the plan differ from worker to worker.
- **The set of predecessors is not widened after a miss.** It starts wide, and the search narrows it.

## What it still cannot do

Traces that the fuzzer finds by itself come back less often than the corpus's: four in five. In the
ones that we read, the cause lay in the order of a timer and a handshake *inside* the master, or in
which switch a round-robin poll had reached, or the same bug had fired earlier on another link. No
message shows the first two, so the gate has nothing to hold.
