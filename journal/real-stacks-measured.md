# Measuring searches on real stacks, and the cause of each miss

**The problem.** The aim is a good result for 90% of failures, drawn equally from each planted bug, with four cores and 300 s. It had never been measured. The last two samples were 0 of 2 and 4 of 4.

## The bench was part of the problem

- It passed `-j 4`, which switches off the overlap of sleeping replays, so a batch of Gannet took two turns of 73 s. It now passes nothing, as a user would.
- Plover was searched with one bug on. It and Tern leave no notes, so each is now fuzzed with one bug on, and searched with all.
- It prints one line for each search, with a letter for each replay (`bench/found/lines.py`). Most causes below were first seen in those.

```sh
python -m bench.found collect out/found --subjects gannet gannet-rare gannet-crash osprey osprey-frames osprey-rare plover --seeds 1001-1015
python -m bench.found minimize out/found --each-bug 3 --cores-each 4 --options='--max-seconds 300' --quick --further 10
```

## What `7b136cb1` did

These are 26 searches of seeds 1001 to 1008, which were then used for tuning. Four ran at a time on eight cores of a busy machine, each with the default jobs of four cores.

| | Searches | Certified | Median seconds to the first result | Results that repeat |
|---|---|---|---|---|
| Gannet | 12 | 12 | 149 | 1 |
| Osprey | 9 | 9 | 91 | 2 |
| Plover | 5 | 5 | 51 | 0 |

So getting a certificate was not the gap that we had expected. We audited the 13 that looked most doubtful, by eight replays with only the recorded bug on. Ten came back every time. Two missed once, in four and in eight. The audit of the last was stopped unfinished, but its events are those of another bug.
Nearly every search that went well had its first hit from its first or second [strong fault](faults-by-their-part.md). Where none fitted, cuts of the recording seldom helped in time. The trouble was all with frames, and none with crashes or masters.

## The causes, and what was done about each

Each form was replayed once, with `python -m bench.found.rewrites`, on the failures that had prompted it. So these figures show that a cause was understood, and not what the change gains on new failures.

| Failure | Cause | Change | After it |
|---|---|---|---|
| Osprey-rare 1001, `stale-reply`: **certified with a deaf replica, which is `late-watch`**, and a doubt | Both runs had doubled a write to some queue, 23 s before the harm. That shared mishap excused the news that only the replay had missed | For a frame, only missed news vouches. Missed news of the hurt host needs its like in the recording | The search ends with the recorded race, in 7 events |
| Gannet 1001 and 1013, `watch-gap` | A follower had missed the routes that the leader made of the news. Routes name a host and not the link, so no deafness was offered for that link. And a leader that is made deaf too writes again, which heals the rest | A key that names the hurt host is tied to the blamed input. `deaf-followers` resets only the followers | The first form hits on both, and on 1004 |
| Gannet 1001: 6 of its 19 failing replays had another harm | The harm lands at the first switch whose master is stale | Another harm counts if both runs got the same input wrong and missed the same news | Not measured alone |
| Osprey-rare 1007 | The search had sent a move to another switch, since the port was taken. One master then got both moves, and there was no race | Where masters share the switches, other hosts start out of the way | The first form hits |
| Osprey-rare 1003 and 1008 | The bug struck, but no frame passed a switch of the stale replica | One more sender starts at the hurt switch | The first form hits |
| Osprey-rare 1001 and 1008 | The two switches had one master at the start, and two by the time of the race | That master first gives one up | The first form hits |
| Osprey-rare 1008 | A true hit was refused: after seven quick moves the recording had logged nothing for the last | That is no difference if both runs race, and the subject has a long history | It counts |
| Osprey-rare 1013 | Harmless missed news put deafness first, and the race was sought for two different hosts | Deafness goes first only for the blamed input. A race is with the same host's last move | Not measured alone |
| Osprey-frames 1012, `late-watch` | An announcement was held for 8 s, and delivered on a connection that its replica had given up. It was read as heard | It is now missed | The mishap is read, **but no form hits**: two links' returns must be missed together |
| Osprey-rare 1003 and 1007 | **Polishing made the result worse.** At the time limit the search took the simplest trace, and not its lead. One sure result gave way to a form that repeats, and another to a batch of 3 in 5 | In a hurry the lead goes first. Where starts are dear, a short result that never missed gives way only to a dependable one | See below |

In the model (`python -m bench.searching.one_machine --runs 20`), the last change takes good results with no repeat from 15 to 20 of 20 for a race on etcd, and from 9 to 12 for a bug that comes nine times in ten.
It costs exactness there: 14 of 20 have just the planted inputs, where 19 had. One more of the 70% bugs is not good. The other seven rows are as they were.

## Wrong guesses, and what failed

- **That the search's schedule was the gap.** It certified 26 of 26. Which fault is offered first, and which hit is believed, decided every miss.
- **Deafness of all replicas from the derived key on.** It hit for a link's failure, and missed for a switch's return, where the leader lost its answer and wrote again.
- **A reset of the second switch's channel,** to give it another master. The first replica took it back. A channel that stays down is no better, since then nothing is judged. It must come back after a wait.
- **Tying the blamed input to any key on the frame's way.** A host's move was then taken for the cause of a missed port.

## Both errors of "the same bug"

The first seven strong faults of 14 failures of frames were replayed once each, with all bugs on, and labelled by the controllers' notes. **These are the failures that the rules were tuned on.** The builds offer different faults, so their totals differ.

| | `7b136cb1` | `5c22bc4f` |
|---|---|---|
| Another bug counted | 2 of 8 | **0 of 6** |
| The recorded bug refused | 15 of 34 | 13 of 39 |
| Failures that some fault brought back | 7 of 14 | 11 of 14 |

So the judgement is hardly less strict than it was. Six of the 13 missed another key than the recording did, and the rest did another harm. Osprey-frames 1013 is **worse**: its one hit had also missed news of the hurt host, and is now refused.
Its diagnosis blames the wrong input, so the fault that forces its very mishap does not count either, since that harms another place. To count it, a certificate would have to carry the recording's mishaps.

## Fresh seeds

These are of `5c22bc4f`, on seeds 5001 and 6001 and up, which nobody had looked at. Each search had four cores of a quiet machine of 32, and 300 s. An audit is ten replays with only the recorded bug on and **idle time skipped**, and two on the correct build.
A good result is certified, has a dozen events at most, comes back nine times, and passes the correct build. The figures of `7b136cb1` on such a machine were lost, so **this is no comparison**.

| | Good | By bug | Good ones that repeat | States a doubt | Median seconds to the first result |
|---|---|---|---|---|---|
| Gannet | 23 of 26 | `orphan-node` 6/6, `unsent-delete` 6/6, `vanished-predecessor` 6/6, `watch-gap` 4/6, `listed-then-gone` 1/1, `reborn-node` 0/1 | 1 | 0 | **159** |
| Osprey | 14 of 17 | `inherited-key` 8/8, `late-watch` 3/4, `early-repair` 2/2, `stale-reply` **1/3** | 0 | 5 | 83 |
| Plover | 10 of 11 | `cleared-backlog` 5/5, `forgotten-script` 4/4, `deaf-subscriber` 1/2 | 0 | 0 | 56 |

**The aim is not met.** That is 47 of 54, but the draw was not equal, since the fuzzer found too few of the hard bugs. With each of these 13 bugs weighted alike, it is 79%.
No search had `zombie-write` or `endless-lock`, which the fuzzer never found. None of the 49 certified results is of another bug, or fails the correct build. So the five doubts were all false. Two searches of Gannet had `watch-gap` off, as `gannet-crash` does.
Gannet's first result should come by 130 s. Its batch takes about 85 s, and five or more replays go before that, two of them alone.

The traces of the misses were not kept, so their causes are read from their lines alone.

| Miss | What its line shows |
|---|---|
| Gannet 5001, `watch-gap` | 13 strong faults ended in the recorded violation, and were refused as another bug. A cut hit too late |
| Gannet 5019, `watch-gap` | Eight strong faults ended in another violation. Nothing hit |
| Gannet-rare 5002, `reborn-node` | No rule forces its accident. Three deaf forms were refused, and no cut hit |
| Osprey 5006, `late-watch` | No strong fault hit. A cut of 45 inputs did, and failed its batch |
| Osprey-rare 6001, `stale-reply` | Ten strong faults ended in another violation. Nothing hit |
| Osprey-rare 6005, `stale-reply` | Two inputs hit about every other time. The result repeats, and came back 3 times in 5 |
| Plover 5010, `deaf-subscriber` | No strong fault hit alone. The result has 15 events, and repeats |

## Tern's first try

[Tern](a-sample-in-go.md) was searched as a black box by `7b136cb1`, and nothing was tuned on it. Of 12 fuzz runs, two for each bug, five failed. Their searches ran four at a time on eight cores of a busy machine. One more had four quiet cores.

| Bug | Searches | Outcome |
|---|---|---|
| `quiet-heir` | 2 | one good, with 11 events at 230 s; one certified with 13 events |
| `lost-wakeup` | 2 | hits, but no certificate |
| `twin-connection` | 2 | one with no hit; one with 43 inputs, whose batch was cut off by the time limit |
| the other three | 0 | the fuzzer did not find them |

**That is 1 good result of 6.** No strong fault hit in any of them. So the figures above are what the rules give for accidents that they were written for, and a race inside a controller is left to cuts, which are too slow for 300 s.

On other seeds, with four quiet cores each, `5c22bc4f` gave 1 good result of 3: `lost-wakeup` in 11 events, which repeat. `quiet-heir` and `closed-channel` had hits, and no certificate.

## Faucet

Two searches of three replicas (seeds 7001 and 7002, four cores of a busy machine) both ended **with no certificate, though a strong fault had hit at the first try, and never missed.**
A replay in real time takes 148 s. Two start at once, and the next two only when those are thought to sleep, which is three times a skipping replay's length later, or about 50 s. So the fifth ends after the limit.
Those replays use 20 s of CPU in all, so they could start much closer together (`minimize/local/sleepers.py`). That was not tried. OVSDB and FRR were not searched.

## What stood in the way

[The next entry](five-minutes-on-four-cores.md) takes up the first and the third of these.

- A search whose strong faults all miss makes only 15 to 45 replays. Its guesses play six rounds each, which took 20 to 40 s on Osprey, where a start takes 3. Rounds should be limited by their seconds.
- A stale key of another family is refused, though it is mostly the same bug. Nothing in the calls tells that from a second cache with a bug of its own.
- The lone replays could run while a batch sleeps, which would save Gannet about 20 s. No start-up is shared between trials, and Winnow's share of the CPU is [as it was](steered-runs.md#winnows-share-of-the-cpu).
- A recording with both a doubled and a left key still needs a replay with both. None of the 18 searches of a switch with no master on Gannet failed for that.
