# P4Runtime and gNMI

The sections down to "The second version" are about a first version, with one fixed pipeline, on a line of work that was never released.

## The problem

Winnow's switches spoke only OpenFlow, and new controllers for programmable switches speak P4Runtime. Such a controller could not even start: it calls its switches, where an OpenFlow switch calls the controller.
The aim was that the search, the fuzzer and the farm should work on it as they are.

## What was chosen

These choices were made by reasoning, unless a number is given.

| Question | Options | Chosen, and why |
|---|---|---|
| Where gRPC ends | A `grpcio` server behind Winnow's HTTP/2 proxy; or `h2` in Winnow's own loop | `h2`. `grpcio` has threads and timers in real time, which the timekeeper cannot see, and a switch must have answered before the loop asks whether the controller is idle |
| What an event's bytes are | HTTP/2 frames with a label, as between processes; or the protobuf behind a head of our own | The head. Some thirty modules ask `type_of(data)` with no label and no target at hand. A table indexed by the first two bytes now answers for both protocols, and imports no protobuf |
| Types' names | gRPC's methods; or names like OpenFlow's | The second. One method, StreamChannel, carries claims, grants and packets. `PACKET_IN`, `PACKET_OUT`, `PORT_STATUS` and `ERROR` mean the same in both protocols, so they share their names |
| The switch | Translate into FLOW_MODs; interpret any compiled P4 program; or one fixed pipeline | A fixed pipeline, on the OpenFlow switch's lookup tables. A translation would have shown users entries that they never wrote. An interpreter needs a P4 compiler to be tested, and neither Debian 12 nor conda-forge had one here. For the same reason no `.p4` source is shipped |
| Ids in the P4Info | The controller's, bound by name; or fixed | Fixed. A message can then be put into words without the pipeline that was set a million events earlier |
| Where a switch listens | A port for each switch and replica; or a loopback address for each switch | Addresses. With ports, a run of 400 switches would reserve 1,200 of a machine's 17,000 |
| A backup's request | Call every arbitration a claim; or ask the switch whether the id would win | Ask. Replay takes the first claim after a fault for the winner of the election, and a backup sends the very same message with a lower id |
| `drop` | Lose the message; or reset the connection | Packets are lost, as in a real switch's queue. For anything else the connection is reset, since no client has to survive a silently lost Write. The fuzzer has `channel-reset` for that already, and knows not to move a host meanwhile, so it drops no P4Runtime message |

## The controller calls, so two rules change

- **A replica that calls no switch is healthy.** With OpenFlow, a replica without connections is no part of the majority. Here that would leave every controller unjudged whose standbys do not call.
- **`grace` begins when the controller calls again.** gRPC waits 1 s after a refused call, and then 1.6 times as long each time. After an outage of 20 s, a correct controller can be 12 s from its next call. The wait for half-open connections already had this shape, and now covers both. One that never calls again is still blamed, after `startup` plus the length of the outage, or plus 144 s if that is less.

## What went wrong

- **The official package `p4runtime` cannot be imported.** Versions 1.5.0 and 1.6.0 were generated by a `protoc` older than 3.19, which protobuf 7 rejects. finsy has its own copy, but needs a protobuf below 7. Winnow now reads the serialized descriptors out of the installed files, with the versions pinned. That takes 0.12 s, and only a P4Runtime run pays it. The price is `grpcio`, 18 MB, which both packages require and only the tests use.
- **finsy knows two refusals by their words**, and not by their codes: an election id in use, and a missing pipeline. The switch uses the words that finsy expects of real ones.
- **finsy sets no pipeline unless it is given a device config**, even an empty one. The guide says so.
- **finsy 0.30.0 never emits `PORT_UP` or `PORT_DOWN`**, since it starts its listener without the switch. The fuzzer showed that with the second input of one of its first two runs, as a blackhole in the sample with all its bugs off. The sample works around it.
- **At first any new connection began `grace`.** The test of a long outage then failed: its client calls gNMI on a connection of its own, which had come back before the one for P4Runtime. Now every kind of stream that the replica uses must be back.
- **finsy waits for ever if a switch loses power during its handshake**, since it has no keepalive and no timeout for gNMI's first values. The fuzzer found that with the bugs off, in one of 16 runs on three topologies. The alarm was right, and the sample now limits the handshake.
- **A switch could not listen again after a quick reboot**, once in those 16 runs. The other 14 were clean, with 25,637 inputs. The likely cause is that the process which makes a network's sockets had not yet closed its copy of the old one. A listener is now shut down before it is closed. A test that keeps such a copy gave the same error without that.
- **The first planted `lost-wakeup` was no race.** One switch's failure fired it, because its neighbours' reports arrive one by one. The sample now batches for 20 ms, so it takes a second change.
- **A batch of 3,000 updates that all failed got no answer within 20 s**, as an independent check found. The error's details go into a trailer, and hpack's Huffman coding takes quadratic time. Headers are now sent plain.

## Other clients

Besides finsy and plain `grpcio`, which the tests use, a controller on Node's `grpc-js` and Go's `grpcurl` were tried once. Both arbitrated, read 3,000 entries and got the details of a failed batch, and `grpcurl` subscribed to the ports.
That run shared its two cores with a farm, and ended with no verdict because Node seemed to spin. It was not repeated on quiet cores.

## The search, and two strong faults

The search worked unchanged, but a race with an unanswered write is a few milliseconds wide. The news is often delivered before the write is sent, and only read after it, so no recorded ordering shows the race.
`replay/rewrites/writes.py` therefore offers two strong faults, for P4Runtime only. One holds the writes of a change while the next change comes. The other drops the write that a broken connection may have lost.

`python -m bench.found collect DIR --subjects petrel --seeds 51001-51032` gave 22 failures in 110 s, with one bug on in each run. The first 16, of 12 to 1,781 inputs, were searched all at once on 32 cores of an AMD EPYC, without and with the strong faults in turn, three times each:
`minimize DIR --places 1-16 --cores-each 2 --audits-per-core 2 --quick --options='--max-seconds 100'`.
Here a result is good if it is certified, has a dozen events at most, comes back in 9 of 10 replays that skip idle time, and never on the correct build. That audit is lighter than the usual 18 of 20 in real time, and the search has a third of the usual time.

| | Without | With |
|---|---|---|
| Good results, of 16 | 8, 8, 9 | 8, 7, 9 |
| Of those, results that repeat their events | 1, 3, 1 | 2, 1, 1 |
| `hopeful-cache`, seeds 51001, 51010 and 51022 | 60 to 74 s; 3 or 4 events | 50 to 63 s; 2 or 3 events |
| `lost-wakeup`, seeds 51006 and 51024 | 45 to 84 s; 4 of 6 good | 35 to 37 s; 6 of 6 good |
| `hopeful-cache`, seed 51004 | 2 of 3 good | **0 of 3 good** |
| Seeds 51007, 51012, 51014, 51015, 51016 and 51019, of 464 to 1,781 inputs | none good in 100 s | none good in 100 s |

So they gave no more good results there, and were at first left out. Why 51004 got worse, and how long the last six need, was not looked into.

A night changed that choice. It ran on a farm with two sandboxed workers, all on two cores, with all bugs on, and each of its six runs failed. One failure of only three inputs had no result after 119 replays.
Another got a result that is played up to 18 times, for which `winnow fixed` planned 102 replays, and that check was stopped after eight. Two of the night's failures were then searched once each way, on one core for 130 s at most:

| Seed, and inputs | Without | With |
|---|---|---|
| 51203, 3 | no hit in 8 replays | certified by 5 of 5, with no repeats |
| 51204, 37 | no hit in 10 replays | certified by 5 of 5, with no repeats |

Both results hold the writes. The strong faults seem to matter where a replay has one core, as on a worker, but two failures are little evidence.

`winnow fixed` planned about as many replays for the first of these results, though each is far shorter. It too was stopped, after 25 of them on crowded cores, so no verdict of `fixed` has been seen for Petrel.

## The second version

The first could only run controllers that were written for Winnow's own program, and no user has one of those.

| Question | Options | Chosen, and why |
|---|---|---|
| Whose P4Info | A file that the target names; or the one that the controller sets | The controller's. A file could differ from what the controller really sends, and a new build brings a new one. The target names a file only for switches that boot with their program |
| What a table does | Interpret bmv2's JSON; or a mapping in the target | A mapping. The JSON exists for one architecture only, and there was still no compiler to test an interpreter with. The price is that a false mapping gives false verdicts |
| What is not mapped | Refuse it; ignore it; or store it and give no verdict | The third. To ignore it blames a correct controller for a table that Winnow does not apply. The doubt is raised when such an entry is written, not when a frame meets it, since a P4Info does not say which frames meet a table |
| A message's words, now that ids are not fixed | Hand the pipeline to every page and listing; or store the words in the event | In the event. No page needs protobuf or the pipeline, and a write that was lost is still spelled out. Each entry is parsed once for both uses, through a cache |
| What a manager intends | A function of the user's; a log pattern; or a file of gNMI replaces | A file. The comparison is then Set's own code, run on a copy, so defaults and keys cannot differ between the two. A file that is missing or wrong gives no verdict |
| A gNMI device's reboot | Lose the configuration; or keep it | Keep it, as real devices do, or every manager that relies on that would be blamed |
| A controller that fails after a call that is not served | Blame it with a warning; give the run no verdict; or doubt only the first such refusal | The third. The first blamed correct controllers, and the second would hide every true bug of one that probes for gNOI at each start. A controller that has once got through a settle without that answer is known to do without it |
| The packages | Always installed, as at first; or an extra | An extra, since they bring `grpcio`, which an OpenFlow user has no use for |

Wrong guesses:

- **A pipeline is more than its tables.** The first real program that was read, finsy's `hello.p4`, floods ARP in its `apply` block, and its P4Info has no trace of that or of `default_action = drop`. Hence `first` and `defaults`, and no verdict while a default is unknown. All 17 P4Infos in finsy's repository are accepted.
- **A static route at first lowered the TTL.** A loop was then reported as a blackhole with a path of 64 hops. The devices now leave the TTL alone.
- **`forward` no longer drops a frame at its ingress port.** That is OpenFlow's rule, and not P4's. The trigger of `lost-wakeup` became a loop.
- **The dropped write was the wrong strong fault.** In the recordings that were read, the write had never left the controller: its connection was gone when it called. A replay with a `drop` has the circumstance `write-lost`, which those lack, so its hits were rightly set aside as another bug. The rule now keeps the recorded break, right beside the change, and only makes it last. A form that held the write until the break fitted none of the 16 recordings of that bug, and was removed.
- **Violations of `intent` were first told apart by their whole sentence.** A replay in which a route was wrong then did not count for a recording in which it was missing, and one search had no hit in 150 s. Now only the leaf's path counts, without its keys.
- **A subscription scanned all of a device's leaves for each of its paths.** finsy names each port, and a spine of `leaf-spine:400` has 396. Winnow then used 34 of the run's first 40 s, and the run never began. A path that is a leaf is now looked up.

### What was measured

All on two cores of a busy machine, with one core for each run, and on `leaf-spine:8` unless another is named.

| | Petrel | Fulmar |
|---|---|---|
| `winnow check` | passes | passes |
| Fuzzing with the bugs off, seeds 1 to 6, 25 s each | clean, with 5,198 inputs | clean, with 6,258 inputs |
| The same on `fat-tree:16`, `ring:6` and `mesh:4`, 30 s each | clean, with 3,350 inputs | clean, with 3,371 inputs |
| `winnow fixed`, for one result of `lost-wakeup` | fixed, in 236 s | fixed, in 157 s |
| Good results before the last three changes above, with `--max-seconds 90` | 1 of 2 | 1 of 3 |
| Good results after them, on fresh seeds, with `--max-seconds 150` | 2 of 3 (seeds 62001, 62002 and 62004) | 5 of 6 (seeds 63001 to 63006), of which one repeats its events |

The searches were `python -m bench.found minimize DIR --quick --further 10`, so a good result came back in 9 of 10 replays that skip idle time (18 of 20 in the row before). That audit is lighter than the usual one in real time, and the searches had half the usual time or less. The two rows differ in seeds and limits, so they do not show what each change gains.
Petrel's miss came back in 3 of 5 replays. Fulmar's had reached 7 inputs, and was being certified when its time ran out. No fresh failure was of `deposed-write`. The one that was searched earlier kept 64 events.

The samples and the rules were tuned on seeds 61001 to 61009, and on Fulmar's 62001.

A scripted failure of two inputs on `leaf-spine:400`, of Petrel with one replica, took 24 s to record. A farm with one worker, all on one core, certified it on 5 switches after 19 replays, within 200 s. With three replicas it took 21 s to record, once Petrel paced its first calls. Before that, its leader kept losing its office.

### What stands in the way

- The aims were an hour of clean fuzzing, and good results for 90% of 20 fresh failures. The counts above are far smaller, and 7 of 9 is less than that.
- Winnow spent 2 ms on each read of a gRPC connection under the profiler, 40% of it in `h2`. That is what a large network with short timeouts meets first.
- Action profiles, and so ECMP, cannot be mapped. A gNMI device has no addresses, so no next hop can be one.

## Twenty fresh failures

The first ten searches of a fresh set (seeds 81001 up, at e5950e67, on one busy core for 240 s) gave **4 good results,** so the 7 of 9 above had been luck. One result was even of the other bug.

| What went wrong | What was changed |
|---|---|
| A failure of `hopeful-cache` got a result of `lost-wakeup`. Its reboot lay before a settle, so the rule for a lost write passed it over, and offered a held one | A break counts until the controller calls again. If a suspect had one, no held write is offered |
| A held write hit, but with other harm. The rule held all switches' writes, and left out the outages that were in force | It first holds the write of one suspect alone, in the recorded network, while all later changes come |
| A lost write did no harm by itself | It is also tried in the recorded network |

Each form was replayed once on the failures of that set, so these figures are tuned. Some form hit for 4 of 10 failures of `lost-wakeup` before the change, and for 7 after it. For `hopeful-cache` it was 5 of 11 and 9 of 11. The three of `lost-wakeup` that are left seem to need a write that was planned between two reports of one change.

The figures below are from new seeds (82001 up), at 721868f1: `bench.found minimize --cores-each 1 --options='--max-seconds 180'`, and then `audit`, which is 20 replays in real time with only the recorded bug on, and three with none. That is a seventh of the usual four cores for 300 s.

| | Failures | Certified | Good | Median time of those that do not repeat |
|---|---|---|---|---|
| Petrel | 7 | 6 | 6 | 74 s |
| Fulmar | 13 | 11 | 8, of which two repeat | 36 s |

So **14 of 20 are good, where the aim was 18.** Twelve do not repeat. Each of those came back in 20 of 20 replays, and has 4 to 6 events. Five results repeat, and have 7 to 12 events and up to 18 rounds. Two of them passed their audits, with 20 of 20. The others' audits take minutes each and were not finished, so they are not counted. Petrel has only 7 failures because half of its runs found none in 90 s.
Of the misses, one is `deposed-write`, whose 1,427 inputs had their first hit as the time ran out. No stronger fault fits that bug. Of the five that repeat, the two that we read had accidents that no rule knows: a write into a half-open connection, and a race at the manager's start.

`winnow fixed` was run on one result of `hopeful-cache`, against the correct Fulmar, on three cores that each ran a fuzzer too. It had **no verdict after 22 minutes** and 957 replays, and was stopped. Its estimate had grown from 107 to 1,122, and why was not looked into.

### On 400 switches

With one replica and all its bugs on, the fuzzer broke Petrel on `fat-tree:400,hosts=8` after 16 inputs and 18 s. A farm with one worker, all on one core, certified 3 inputs and 5 orderings on 70 switches, after 91 replays and 20 minutes. `winnow verify` accepts that. With three replicas on shared cores, the run was starved at its start, and had no verdict.

## Action profiles

They were left unmapped because an emulated switch gave one answer for a frame. Now that [every way of a hash](every-way-of-a-hash.md) is judged, each live member of a group, or of an entry's own set, is one such way. Members are looked up when a frame passes, since they can change under an entry. A group with no live member does nothing, which the specification leaves open. No real controller's profile has been run.

`winnow init --from` takes a P4Info. It guesses the fields by their usual names, and puts tables with priorities first. It guesses no action, since a wrong guess would give false verdicts, and an unmapped action gives none.
