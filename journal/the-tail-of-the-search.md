# The tail of the search

**The problem.** The [one-loop search](one-loop.md) certified 44 of 55 failures that the fuzzer had found, for 152 CPU seconds each, and none of four on Osprey. A result's stated rate mixed two clocks.
So we read the log of every slow or failed search among 55 tuning failures, and asked of each where its replays had gone.

## What the logs showed, and what was done

| What the logs showed | What was done |
|---|---|
| Up to 40 first guesses, with waits that doubled to 43 s, took 160 s before the whole trace was tried | 9 to 15 guesses, each once, and no doubling |
| A trace never came back, even whole. Its last link failure had to land between an update and its answer, and the recording showed neither | the last input of a short guess waits for each class of messages in turn. By hand, that made it hit every time |
| Each generation of cuts made the gaps a fifth longer, up to 24 s where 5 were needed | a gap is inherited as it is, and long ones are dropped or halved early |
| A lead needed time, and 20 hurried cuts in a row missed | time is one more part in the group test. That replaced a second belief for cuts with gaps |
| A lead at 70% had each input checked, with eight misses each, before the remedy that made it dependable was tried | a lead that has missed is measured and mended as soon as the coarse cuts are done |
| All recorded orderings together gave 70%, and one of them alone gave 100% | each ordering alone is also a remedy |
| A race was won on 19 switches, and four times in five on 4 | a larger network is also a remedy |
| A candidate hit 8 times in 8, and then 1 in 5 in its batch. Alone in real time it hit 4 in 4 | the batch's replays had overlapped on one core, just while a replica restarted. The next one now starts once the violation has had time to show |
| On Osprey, batches ended with four replays done and the fifth running | **the benchmark's own fault.** It pinned each replay to a core of its own, so a fifth on four cores waited for ever. It had the same fault when Osprey scored none of four |

## What a result states

The choice was to measure in real time, or to say where each count came from. A small replay takes 0.75 s with idle time skipped and 3 s without, so measuring in real time would hold a farm's workers for about 18 s more in each search, and
add a round of 3 s. We kept the skipping, and a result now gives the two counts apart. Every third replay after a candidate's first hit shares one core with a busy loop. The batch runs undisturbed.
**We did not show on a real controller that the busy loop catches a race which hangs on speed;** only a planted test does. It takes CPU away, and cannot stand for a faster machine.

A search that runs out of time first tries its lead without the controller's seeds, and its result says that parts of it may be needless.

## What went wrong on the way

**Time got the blame for everything.** All the early guesses lack it, so it was the cheapest explanation of their misses, and on the stand-in the wait nearly doubled. Now only the cuts of the present lead can accuse it, and none does once cuts are known to miss by chance.

**Two causes in one trace stalled the search.** The hits of each cleared the other's inputs. A floor under every part's odds mended that, and broke the search for an input that only helps: 4 exact results in 10.
What works is to forget the hits of larger candidates once more cuts have missed than are running. Without "than are running", 100 slots were hardly faster than 15, since misses end first.

**Giving spare slots to the whole proof of an unlikely candidate** was meant to save rounds. It cost the stand-in with two races 302 replays in place of 232, and the wait grew too.

**Awaiting a class of messages and holding it as well** was meant for Osprey's `early-repair`. It hit in none of six replays, and was not kept.

## The figures

```text
python -m bench.found collect out/found --subjects kestrel400 --seeds 2001-2420
python -m bench.found collect out/found --subjects heron --seeds 2001-2184
python -m bench.found collect out/found --subjects osprey --seeds 2001-2062
python -m bench.found minimize out/found --subjects kestrel400 heron --count 300 --options='-j 1 --max-seconds 400'
python -m bench.found minimize out/found --subjects osprey --cores-each 8 --options='--max-seconds 300'
```

These seeds were not used in tuning. The failures were found by the fuzzer of `422eb5c`, and at most a fifth are of one bug. The search is the one from just before five kinds of candidate were deleted, on five VMs whose processors differ.
Each result was replayed on the VM that made it, with idle time skipped, and so **not on another machine.** Only the first few of Osprey's 60 failures were run, since each costs half a core-hour.

| | Aim | Kestrel at 400 switches, and Heron | Osprey |
|---|---|---|---|
| Certified | 98%; 95% on Osprey | **270 of 300 (90%)** | **11 of 13** |
| Back in 18 of 20, but for bugs that toss a coin | 97%; 95% on Osprey | **246 of 254 (97%)** | **3 of 10** |
| At most a dozen events | 99%; 95% on Osprey | **257 of 270 (95%)** | **10 of 11** |
| No more inputs than were planted | 90% | **214 of 263 (81%)** | 9 of 11 |
| The export fails in 4 of 5 | 95% | 262 of 270 (97%) | 8 of 10 |
| The recorded bug, by the controller's notes | all | **260 of 263 (99%)** | **9 of 10** |
| Replays that fail with that bug off | none | **2 of 789** | **3 of 30** |
| CPU seconds for a failure: mean, median | 100 | **123**, 75 | 1,722, 1,701 |

Of the 30 that were not certified, 24 ran out of their 400 s. 15 are of `rollback-order`, which the fuzzer mostly finds in a form that hangs on a timer's phase, and 5 are of no known bug.
Where the notes name another bug, the search may have slipped to one with the same witness. **Of the first four such results, only one stated its doubt.** Most results with more inputs than planted are Heron's, and we did not check whether each is another way to its bug.

### Causes far apart

Full-size scripted traces, `winnow minimize --jobs 8` on a VM of 8 cores, once each, while tuning. Heron's have 16 switches and some 2,400 to 3,500 inputs: on 400 switches its start-up alone is 180,000 events.

| | `leaked-grant` | `stale-retirement` | `retired-group` | `spent-guards` | `lost-update` | `late-sweep` | `thin-digest` | `takeover-gap` |
|---|---|---|---|---|---|---|---|---|
| Seconds | 29 | 22 | 30 | 37 | 9 | 19 | 16 | **94, at its limit** |

Each ended with as many inputs as were planted. `takeover-gap` came back four times in five, which is the slowest rate to judge. With the larger network as a remedy, another recording of it took 42 s on five cores.

### Against earlier versions

Four full-size traces at once, each with `--jobs 7`, on an idle machine of 32 cores. Each version recorded its own (`bench.corpus --size full --seed 3001`), and ran three times, in turn with this one.
This version ran six times in all. The last column is one run with the guesses off, on five busy cores (`bench.minimizing --search unguided`), where the same three traces took 12, 21 and 20 s with them.

| Seconds | `241c8ca` | `efcab87` | Now | No guesses |
|---|---|---|---|---|
| `lost-update` | 48, 44, 45 | 20, 19, 20 | 11 to 13 | 36, **with 5 inputs for 3** |
| `damping-expiry` | 58, 53, 52 | 35, 34, 34 | 14 to 17 | |
| `tenth-move` | 93, 92, 88 | 37, 37, 37 | 14 to 18 | 96 |
| `leaked-grant` | 59, 61, 59 | 37, 36, 37 | 13, 14, 16, 17, **31, 33** | 185 |
| CPU seconds for all four | 774 to 843 | 276 to 282 | 276 to **475** | |

**Four of the six results of `leaked-grant` were not the planted inputs:** two had five inputs, and two ended with another host's move. They show the recorded violation, but we did not ask the controller about them. The older versions always had three inputs.
So the search is about twice as fast as `efcab87`, and spends as much CPU or more.

### The stand-in

`python -m bench.minimizing.simulated --slots 15 --seed 2000 --runs 200 --kinds 50%` gives 197 exact results of 200, where the aim is 190. On other seeds, two late drafts gave 198 and 195.

**On the stand-in the search has become dearer.** With 15 slots, a late draft took 129 replays for 107 on an easy bug, 207 for 161 on a race, and 527 for 423 on a bug with a helping input. The stand-in pays for every gap in full, and has none of the races that the new remedies are for.
A bug that comes back 15 times in 100 is given up after some 160 replays, and was after 340.

The slow test of flaky bugs had a cause: about one search in 100 went back to the whole trace, which had been lucky in its 24 replays, and ran for thousands more. A larger candidate must now be nearly dependable, or hit twice as often.

### What each kind of candidate earns

`python -m bench.minimizing.credit`, on the first 155 searches of the fresh failures, without the two easiest bugs. A kind *wins* a search if one of its candidates becomes the lead. Leaving a kind out can harm only the searches that it won.

| Kind | Replays | Searches won | Bugs | |
|---|---|---|---|---|
| the first guesses; cuts; each input left out | 836; 1,870; 1,029 | 147; 140; 29 | 17; 17; 10 | |
| fewer switches, early and late; less time; simpler faults; fewer seeds | 90, 299; 207; 330; 442 | 59, 105; 25; 48; 90 | 12, 17; 8; 13; 14 | |
| orderings: none; built up; cut down | 503; 836; 567 | 44; 77; 24 | 8; 14; 8 | |
| remedies: one ordering; late messages; what was dropped; more time; an aimed input | 605; 930; 545; 98; 452 | 14; 9; 3; 3; 3 | 6; 6; 3; 3; 2 | |
| shots before any hit | 529 | 3 | 2 | |
| one seed for all | 81 | 4 | **1** | kept: it won for a second bug in tuning |
| a larger lead; an input in place of many orderings | 158; 8 | 1; 0 | **1**; **0** | kept: planted tests need them, and OVN had the second case |
| one awaited event; the orderings of a hit | 100; 48 | 1; 1 | 1; 1 | deleted |
| fewer paths; more short guesses after a long hit; confined faults | 11; 16; 7 | 0 | 0 | deleted |

The orderings that tell hits from misses had won nothing in tuning, and went before this run. Four searches were then run again without the kind that had won them, on a busier machine (`bench.found minimize --without`).
Without one seed for all, one took 227 CPU seconds for 153, and one was no longer certified. Without the orderings of a hit, the one search that they had won, with 3 inputs and 6 orderings at the end of its time, **was not certified.** Without the awaited event, nothing changed. The other kinds were not left out in this way.

The clues were left out one at a time, with no replay: of 52 tuning results, how many lie within a first guess of at most 6, 12, 24 and 60 inputs?

| Left out | 6 | 12 | 24 | 60 |
|---|---|---|---|---|
| nothing | 22 | 41 | 46 | 50 |
| the last burst | 13 | 32 | 41 | 46 |
| what the violation names | 22 | 38 | 39 | 47 |
| that older inputs on a busy thing count less | 23 | 38 | 42 | 45 |
| suspicion at second hand | 22 | 46 | 47 | 49 |
| the frame's path; further witnesses; the replicas (each alone) | 22 | 41 or 42 | 46 | 50 |

The last three are deleted. Suspicion at second hand, the first burst and rare kinds of input earn nothing here either. They stay for causes that are far apart, which the fuzzer seldom makes, and **were not measured on those.** The ways of grouping inputs were not left out.

### Priors

`python -m bench.minimizing.priors`, on 45 tuning results, with the same columns.

| The search learned from | 6 | 12 | 24 | 60 |
|---|---|---|---|---|
| nothing | 19 | 37 | 41 | 44 |
| one result of every bug | 23 | 38 | 42 | 45 |
| one result of every other bug | 17 | 35 | 40 | 44 |

So priors help a little with a known bug, and **cost a little with a new one.** They cover kinds of input only, and not orderings or the cost of a replay.

## What is not done

- **The policy is no smaller.** It has 1,300 lines of code, against 1,320, with 26 named numbers against 39. The group testing went from 409 lines to 193.
- **A lead that comes back in 70 to 85% of its replays takes hundreds of them,** so a set of 40 failures with one such will not be done in a minute.
- The main job has not been run on 600 workers. Its three commands were run on five.

## After the mends

[The mends of wrong answers](README.md#bugs) made certificates stricter, so we looked whether sound traces are still certified. The failures were found at `3fb6627`, on fresh seeds, and minimized at `d407641`.
The machine was overloaded throughout, with some 250 runnable processes on 32 cores. No result was audited by further replays.

```text
python -m bench.found collect out/found --subjects kestrel400 heron --seeds 9101-9114
python -m bench.found collect out/found --subjects osprey --seeds 9101-9104
python -m bench.found minimize out/found --subjects kestrel400 heron --no-audit --count 15 --options='-j 1 --max-seconds 400'
python -m bench.found minimize out/found --subjects osprey --only osprey-9101 osprey-9103 --cores-each 2 --no-audit --options='--max-seconds 300'
```

**Of Kestrel's and Heron's, 13 of 15 were certified,** each with at most ten inputs, for 86 CPU seconds in the mean. That fits the 90% above, but so few runs would show only a large fall.
The other two never came back, even whole. At `68a4e71` each of them missed in 4 of 4 replays too.

**Of Osprey's, 1 of 2 was certified,** with 2 inputs and 7 orderings. The other search hit twice in 30 replays, and its one batch missed five times, so it did not lack the time for a certificate. Both failures are of `inherited-key`.
