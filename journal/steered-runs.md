# Steered runs

[Most of these rules have since been deleted](steering-proves-nothing.md), since they made correct programs fail.

**The problem.** Only 6 of 16 replays of Gannet's whole traces came back. Every one of the 16 had left its recording before the first input: a client called another member of ZooKeeper,
or the replicas queued for a switch in another order. No gate can help there. [To decide two of those choices](deciding-elections.md#where-replays-still-part-from-their-recordings) had gained nothing.

**The decision.** Three fuzz runs in four beside a store get a seed, which decides all such choices at once. A replay that names the seed makes them alike, and the gate does the rest, as before.
No thread is ordered, and no clock stands still.

| Rule | Where |
|---|---|
| **Turns.** Messages wait until all processes are asleep, and go in rounds, one channel at a time for each process | `testbed/wire/turns.py` |
| **Seeds** for Python's, Go's and the JVM's generators | `testbed/clock/native/entropy.c` |
| **Stages.** At the start, each switch calls the replicas one after another, with a fixed rest between them | `testbed/settling/stages.py` |

## What each rule gains

Each row has recordings of its own, made under its rules, from the fuzzer's seeds 101 and up. Each failure was replayed whole twice, on one core of a busy machine, with idle time skipped.
Nothing was tuned on those seeds. The rules were switched off by a temporary edit. A start is alike if the leaders, masters, queues and clients' members are, under some renaming of the replicas.

```sh
python -m bench.found collect out/found --subjects gannet osprey plover --seeds 101-112
python -m bench.found replay out/found --times 2
```

| Gannet | Failures | Came back | Starts alike |
|---|---|---|---|
| No rule | 8 | 6 of 16 | 0 of 16 |
| Seeds alone | 5 | 3 of 10 | 0 of 10 |
| Turns and stages, with no seeds | 4 | 3 of 8 | 1 of 8 |
| Turns and seeds, with no stages | 5 | 9 of 10 | 3 of 10 |
| **All three** | 9 | **14 of 18** | **18 of 18** |

So turns and seeds gain nothing alone, and much together. **Stages gained no hits here.** They stay because only they make the start the same, and a minimized trace has little but its start.
That guess is not measured, and they cost a replay in real time a tenth of `grace`. The samples are small, and the rows' bugs differ: four of the five failures with no stages were of `watch-gap`.

| | No rule | All three |
|---|---|---|
| Osprey: came back | 9 of 12 | 10 of 12. The other two were void, since the machine froze Winnow, and both hit when they were made again |
| Plover: came back | 8 of 12 | 12 of 14 |
| Gannet: CPU seconds of fuzzing for a failure; bugs among them | 40; 3 | 34; the same 3 |
| Osprey | 17; 3 | 22; **2**, with no `stale-reply`, which had come once |
| Plover | 32; 2 | 30; 3 |

Neither difference in hits is beyond chance, and the rules were not taken apart on these two. An earlier prototype, which did not seed Go, had brought back only 1 of 6 on Osprey.

With the bugs off, 30 steered runs raised no alarm: 9 of Gannet, 9 of Osprey and 12 of Plover, with 10,700 inputs. That is only a quarter of a core-hour.

## Whole searches

Each search had two cores and 300 s, on one of those failures, with all bugs on. Old is `dc5f8e4b`, on a recording that was not steered. The failures differ, and the search had changed a little too, so this proves little.
An audit is four replays with only the recorded bug on and idle time skipped, and one on the correct build.

| Recorded bug | Old | Steered |
|---|---|---|
| `vanished-predecessor` | 6 events in 261 s | 6 events in 284 s |
| `unsent-delete` | **no result**; 4 events in 262 s | 4 events in 267 s; 4 in 288 s, with a doubt |
| `watch-gap` | **no result** | 7 events in 274 s |

Every result came back 4 times in 4, and none failed the correct build. Each search made only 10 to 28 replays, and ended because its time ran out.
Two of the steered results need no seed. The other two name it, and say that they were not replayed without it, since their searches ended at the first batch.

## Designs that lost

- **One queue, oldest first.** Each turn gave every process its oldest channel. A heartbeat then took a turn from one process and not from the others, and shifted all that followed: the queues differed in both of two starts.
  In rounds, a heartbeat lengthens its round and moves nothing else.
- **Rounds alone.** Two of Gannet's replicas claim a switch 500 ms after its handshake. Their timers fire a few milliseconds apart, in either order. So the first round after a rest is put off for up to 25 ms.
  That is too short for a cold JVM, whose handshakes take longer than that, which led to the stages.
- **No rest after the last stage.** The start then ended before those timers fired, or after, as the machine had it.
- **The prototype's beat of 50 ms,** with each input at its recorded time, was not taken over. It replaces the gate, delays every message, and moves the controller's timers.
- **Keying all of the kernel's entropy** was not built. Two replays side by side would then give the same "unique" name to a file or a lock, and a correct build would fail.
- **A Java agent in a jar,** as in the prototype, needs a compiler for each JDK, and `JAVA_TOOL_OPTIONS` makes the JVM print a line that start scripts trip over. The preloaded library makes three methods native instead.
- **New streams at each input** would keep one more draw from shifting all later ones. But the key must survive an export, which numbers the inputs anew, and any other key repeats numbers that a program may use as ids.

## Why a correct controller does not fail

| Danger | What prevents it |
|---|---|
| A restart keeps a core busy, so no turn comes and heartbeats wait | After 0.3 s, or a hundredth of `grace`, all messages go, and flow freely until the controller next sleeps |
| A program cannot bear the longer wait at its start | A fuzz run whose steered start fails is made again unsteered |
| A fault overtakes a message that was only waiting for its turn | All waiting messages go before an input, and a channel's go before it closes |
| Replicas pass each other a time, to draw the same numbers from it | The same seed always gets the same replacement, in all processes |
| The waits count as an outage | A target with `hitless` is not steered |

**We missed one danger: a false "fixed".** An independent check planted a bug that comes at 8% of starts, which got a steered result of 5 in 5. The same bug with one more harmless draw passed those replays,
since they are all one sample, and in 1 of 7 checks it passed the 26 with fresh seeds too. Now the old build must fail seven times without the seed, or the check is inconclusive. It gets [enough replays](a-check-of-a-dear-controller.md#a-steered-bug-that-is-rare) for a rate of one in thirty.

## Winnow's share of the CPU

**The aim of 30% is met only on the JVM, and only unsteered.** These are `perf`'s samples of `winnow record` on one core, in seconds, Winnow's imports included, for a crash, a restart and 20 idle seconds. Old is `dc5f8e4b`. The builds took turns three times.
The first target is three members of etcd and three small clients with Python's `grpcio`, and is not in the repository.

| | Timekeeper, old | new | steered | All, old | new | steered | Share: old, new, steered |
|---|---|---|---|---|---|---|---|
| gRPC and etcd | 3.4, 3.5, 3.7 | 2.5, 2.6, 2.6 | | 7.3, 7.4, 7.8 | 6.6, 6.6, 6.9 | | 71, **66**% |
| Osprey | 2.2, 2.5, 2.4 | 1.6, 1.6, 1.6 | 1.9, 2.0, 1.9 | 11.7, 13.0, 12.1 | 11.6, 11.8, 11.4 | 12.7, 13.1, 12.5 | 38, **35, 39**% |
| Gannet | 1.4, 1.5, 1.4 | 1.4, 1.6, 1.3 | 2.0, 2.0, 1.9 | 11.4, 12.6, 11.5 | 11.4, 12.7, 10.9 | 12.7, 13.7, 12.6 | 27, 27, **32**% |

So steering costs about a tenth more CPU. Two changes made the timekeeper cheaper. Each was counted by itself on the first target, but they were timed only together.

| Change | By itself |
|---|---|
| A sleep of up to 0.1 ms is left to the kernel, and its thread counts as at work. Go's runtime makes three such for each timer | 108,000 stops became 89,000, and 26,700 looks 13,600 |
| A socket is judged again only once its owner has run | It spares most of 24,000 borrowed descriptors, by reasoning |

What is left is flat. Each of etcd's timers wakes two threads, which stop twice each, and three naps stop once each. gRPC reads the processor's counter 15,000 times, it seems, and each reading is a stop.
A controller that does nothing else spends less on a timer than `ptrace` does. So 30% needs waits that are seen with no stop, which is another design.

## What stands in the way now

- Only 1 of Gannet's 18 replays kept its recording's arrangement to the end. They part where a timer races with a restart or with a settle's end, and one more reconnection shifts a thread's later random delays.
- The reports that inputs cause take no turns, so a burst's are read in any order. Turns for them need `unheard.py` to know of messages that are not yet recorded.
- C's `rand`, `/dev/urandom`, and the generator that Go 1.20 seeds by itself are not steered. No sample's behaviour hangs on them. Nor are targets with their own switches, or with one process for each replica, where nothing was measured.
- **No rule of replay could be deleted.** Elections, roles and the stronger faults still serve old traces and the runs that are not steered.
- No whole night has compared the bugs that are found with and without steering.
- A JVM's start is not shared between trials. [A later attempt](the-last-costs-of-a-replay.md#one-start-for-many-trials) lost.
