# A known bug inside a result

**The problem.** [A night on 600 workers](sorting-by-a-few-replays.md#on-600-workers) listed Kestrel's ten bugs as 24 entries, and two of those mixed bugs. Small farms listed four of nine bugs. A crash with no stack could not be matched. A rare bug that comes late had never been measured.

## A part of a result

A short replay that breaks another invariant now has a diagnosis for that. Before a result is listed, the job leaves out all the changes to one link, switch or host. If two machines see such a part fail with a listed result's pattern, the whole joins that entry (`bugs/dissecting.py`).
This replaces the narrower rule for loops and leaks. The search has mostly made those replays already.

Three wider forms were given up on paper, since each joins two of the samples' bugs:

| A part may | It would join |
|---|---|
| leave out some changes to the same thing | `damping-expiry` to `lost-update` |
| leave out a fault | Heron's `stale-barrier`, whose moves may go there and back, to `late-sweep` |
| place a leak, a loop or a crash under another harm | `leaked-grant`, whose first two moves may race, to `stuck-handover` |

`python -m bench.nightly.guises` scripts two such results, with only their two bugs on. It ran once. "Host A moves x10, link A down" was not passed on by the controller, and joined `tenth-move`. The dead link beside `stuck-handover`'s loop got no result in 254 replays.
With all bugs on, none of three scripted guises came out as one: their searches all ended at a plain trigger.

**The guess that this explains half of the spare entries was too hopeful.** We searched the one fuzzed failure that we had of a frame that is not passed on. It needs a link to fail, a host to send, and the link to come back during an update. That looks like `lost-update` the other way round: the link stays out of use.
None of 169 replays of two of its inputs broke anything. Only the controller's source shows that the two are one bug.

## No entry may mix two bugs

Both mixed entries had results with two possible reasons: repeated changes to what is hurt, and either a takeover or a missing flow entry. We found no experiment that says which reason counts. To take one reason away and time the rest anew finds the other bug, since the controller has that too.

So such a result now shares an entry only with results that need the same inputs, as a crash with no stack does. That can only add entries. Two logged steps no longer join results in a takeover, and a missing entry no longer counts as a harm that a walk may follow.

## Crashes with no stack

A replay's answer now has its inputs in words if its pattern needs them. So such a crash is matched like any other failure, and its two exceptions are gone. In Heron's night below, one was matched in two replays.
Its bug still had two entries, and two further searches of it were open at the end. A crash that many inputs lead to, and that says nothing of itself, will get many.

## A small farm

Each night had four workers on four cores, which also ran the stores and coordinators, on a machine with a load of 60 to 80. Each is one run of `bench.nightly`, and the labels are by builds with one bug on.

| | Seed | Failures | Bugs listed | Entries; mixed | Unsorted | From a bug's first failure to its entry |
|---|---|---|---|---|---|---|
| Kestrel, 7 minutes, before (`e5950e67`) | 84101 | 92 | 4 | 4; 0 | 47% | 171 to 332 s |
| with no opening, and one worker left to fuzz | 84101 | 29 | 3 | 3; 0 | 38% | 50 to 136 s |
| and one worker for each search | 84111 | 45 | 3 | 3; 0 | 71% | 55 to 124 s |
| Heron, 9 minutes, the same; three of seven results were not labelled in time | 84211 | 58 | 4 | 5; 0 | 52% | 97 to 260 s |

**The list had three bugs where it had four before, and the aims are missed.** The first results come about three times sooner, since searches no longer wait for an opening of 600 worker-seconds, which was 150 s here. But there are fewer failures to choose from, and the night then goes to a few hard searches.
An easy search takes 35 to 60 worker-seconds, and a hard one 150 to over 400. Seven minutes have 1,680 in all. We first gave all searches three workers together, and a lone search then spent them on replays that proved needless. Now each takes one worker from the fuzzing, and the commonest mistake goes first. That was not measured apart.

**To list a result before it is polished was not tried.** In eight finished searches, the final inputs had first hit after 116 of 571 replays. The rest show that each input is needed, make the race dependable and certify it. So there is much to gain, but a needless fault changes the pattern, and its entry would be announced and stay.

**A replay was stopped twice a second.** Each coordinator has a claim for a night, and the share goes to the one that has the worker. Another that had been marked urgent stayed so, and pre-empted searches though no worker could go to it. One night had 85 replays pre-empted, most of them in such runs. A simulated one had 582 such stops, and has 13 now. The nights in the table were made before this was mended.

**Some failures that two bugs explain never got their replays.** Packs pass their checks in any order, and the listing of such failures went on from the last that it had seen. A simulated night left 3 of 110 unsorted for that.

## A bug that comes late

`--late` switches bugs on at half-time, in one build. Kestrel had only `tenth-move` and `stuck-handover` on at first, in a night of eight minutes, on four workers (seed 84311, once). Those made 62 of the 73 failures, and one failure stayed unsorted.

| From half-time | Failures | From its first failure to its entry | From the moment it came on |
|---|---|---|---|
| `assumed-master` | 8 | 46 s | 60 s |
| `damping-expiry` | 2 | 137 s | 163 s |

## On many workers

**The question.** Four cores get a dozen results in a night, and the spare and mixed entries came from a tail that took 122. Does an entry still mix two bugs, how many results does a part place, and what does listing by inputs cost in entries?
And what are the figures for Heron, Osprey, Gannet and a late bug, once a farm can pay for the first result of each bug?

All five nights ran once, at `93ba5688`, which still passed over packs that were checked late. The first had 600 workers, and lost a zone after 168 s. The other four then shared 144 workers, beside its labelling.

| Six minutes | Seed | Failures | Results; labelled | Bugs listed | Entries | Unsorted | From a bug's first failure to its entry |
|---|---|---|---|---|---|---|---|
| Kestrel, on 400 switches | 84501 | 3,855 | 129; **29** | 10 of 10 | **31** | **5.8%** | 14 to 71 s |
| Kestrel, with two late bugs | 84502 | 784 | 13; 10 | **8 of 10** | 10 | **27%** | 23 to **198 s** |
| Heron | 84503 | 919 | 16; 10 | **7 of 8** | **10** | **47%** | 71 to **194 s** |
| Osprey | 84504 | 180 | 12; 12 | **3 of 4** | **5** | **37%** | 142 to **181 s** |
| Gannet | 84505 | 68 | 3; 2 | **1 of 7**, and a crash with no label | **3** | **94%** | 180 s |

The first night ended 3 s late, and lacked one failing trace. Its 5.8% is of the verdict. The benchmark then crashed on a pile that emptied as it was read, so its list is of 3.5 minutes later, and had 28 entries at the verdict.
All results verify. The time for labels ran out after one result of each entry, but for Osprey's, and none was tried on the correct build. **So only Osprey's labels show that no entry mixes two bugs.** By their inputs, two of Kestrel's did: each had `lost-update` with a fault that hid its race, beside `takeover-gap` or `stuck-handover`.

- **Parts placed six results of another harm** under `tenth-move` and `stuck-handover`. Three more, which are loops, were placed by a part or by a walk. The nine had four patterns.
- **`lost-update` had 13 entries.** Four are the link that stays out of use. Seven others should have joined by the steps that the controller logged. But once one such result was in a mixed entry, each later one was kin of two entries, and so of none. Listing by inputs then gave each its own.
- **Heron's crash was matched 60 times,** at a median of 5 worker-seconds. It had three entries, and 191 of its failures were still unsorted.
- **Of the two late bugs, one was listed.** `leaked-grant`, whose violation was new, took 50 s. `takeover-gap` has the violation of two commoner bugs. Six failures that look like it came from 27 s after it was switched on, and five of those still waited for a place behind older searches at the end.

Two rules were changed after that night. A result goes by its plainest kin, and any repeated change beside a fault is listed by its inputs. **The same results then make 24 entries, and those two no longer mix.** The first change alone makes 23. That is no fresh figure.
Seven labelled results so join `lost-update`, and all seven are of it. The other controllers' lists stay as they are.

## What is left

The aim of 1.25 entries a bug is missed for the fifth time. Of the 14 spare entries, most are one result of a known bug under an odd fault, or its harm the other way round. We know no experiment that places those, short of a fix.
