# Giving the night back to the fuzzer

**The problem.** On 600 workers at efcab87, fuzzing got 13% of the time. Every failure that waited for a search cut the fuzzing back, also if its bug was known. Every failure ended its worker's campaign.
And the fuzzer could steer round a bug only once a search had found its inputs, and then only round that one sequence, so each other road to the same bug came next.

Seeds below 1000 were used for design, on Kestrel, Heron and Osprey. The Java target was neither read nor run.

## Going on past a failure

| Option | For | Against |
|---|---|---|
| End the campaign, as before | the trace is handed in at once | a new job and a new process for each failure, which on Kestrel comes every 3 s |
| Mend the harm and go on in the same run | saves the start-up | see below |
| **Hand the trace in, and start the controller again in the same campaign** | each trace has one failure, and replays from a cold start | pays for a start-up |

We did not build the second, since its gain has a low bound and its risks have none. A start-up takes 0.5 s for Kestrel and Heron, and 3.5 s for Osprey. With all bugs on and no steering, that is about a fifth of the time, and
it falls as steering sets in. (Waiting out `grace` and writing the trace take another tenth, either way.) A cure, such as a failover, would take back a part of that. And nothing outside the controller can tell that a cure has worked: two of Kestrel's ten bugs leave their damage in its store, where it outlasts any failover.
A later failure of such a run might be the old damage with a new diagnosis. Its trace would also hold the earlier failure, and a search would find that one first.

Every failure is handed in, since a rare bug may have the same diagnosis as a known one. The farm decides which are worth a search.

A campaign now lasts long enough to be pre-empted by a search, and at first it then lost all that it had counted and learned: a night of 77 failures reported three runs and no faults. It now reports the runs that it has made.

## Steering by the diagnosis

A failure's *recipe* is its kind of change and its circumstances, such as `link-down` and `takeover`. It is read from the long trace, on the worker that found it, so steering needs no search and nothing from the list of bugs.
A long trace has more circumstances than its bug needs. So a failure also counts for each known recipe that is a part of its own, and the true recipe soon has the most.

If a share *p* of the bursts with a recipe fail, and a failure is priced at *C* bursts, the fuzzer lets a share 1 / (1 + *p C*) of them through. At that share they take as much time, failures included, as they would if they never failed.

**Our first price was the true one, 50 bursts for a restart, and that was wrong.** Steering saves a little time, and hides much. In 270 core-seconds on Kestrel, the run without steering found nine bugs, and the run with it six.
The recipe of `tenth-move` was just `host-move`, so avoiding it gave up three other bugs that need a move. Two changes followed:

- A recipe now says how often the thing had changed, so only a host's eighth and later moves are avoided.
- Steering has one job, which is to make fewer traces. The price is the night's failures divided by 500, squared. So it is next to nothing while the first bugs are found.
  Workers report only when their campaigns end, so each supposes that the others have had as many failures as it has.

We expected the number of failures to grow with the cube root of the time. **It does not.** In 600 core-seconds on Kestrel, at the price that a night reaches after 8,000 failures (`bench.hunting --alone --fuzzers unsteered steered-early`), failures fell from 0.30 a second to 0.10, and stayed there.
Nine of the ten bugs still came. `rollback-order` and `assumed-master` came as often as without steering, and we did not find out why. So a night of 25 core-hours on Kestrel will have about 9,000 failures, and as a last resort a night stops fuzzing after 100,000.

## What else the fuzzer does now

With idle time skipped a run fills its core, so runs no longer go side by side. Its cost is now the controller's own seconds: about 0.14 s of CPU for each on Kestrel, 0.25 on Heron and 0.4 on Osprey. Bursts with a fault of a replica took 60 to 75% of
that time on the two samples, and a link's failure a seventh as long as one of those. Reading the records and choosing inputs takes 2%.

These are runs of one core with no steering and no searches. The rate is of failures in 1,000 core-seconds, as the geometric mean over the bugs. Most rows have 600 to 1,000 core-seconds, so a difference of less than a fifth is noise.

| Change | Rate, before and after | Kept? |
|---|---|---|
| Kinds of fault get equal shares of the time, and not equal numbers of bursts | Kestrel 17.5, 20.0 | yes |
| Half of the faults of replicas are followed by two to six changes, spread over the election | Kestrel 20.0, 21.7; Osprey 8.6, 12.4 | yes |
| A hold is not aimed at a message that is rarer after this input than after others | 44% of the holds caught something, and now 71% | yes |
| A host may move again as soon as its first move must have been read, or at once within one switch | `leaked-grant` 0 in 8,200 core-seconds, 3 in 900; Heron 12.5, 12.9 | yes |
| After an election, moves are left out and not waited for; and a run rests for a tenth of its time | Kestrel 16.8, 13.6; Heron 12.9, 9.4 | no |
| Each run starts with the pauses that the settles of the run before had measured | inputs for a second of CPU: Kestrel 77, 71; Heron 31, 29 | no |
| On one machine, each worker keeps to one core | the controller's seconds in a real one: 3.2 to 3.9, and 4.6 to 6.8 | yes |
| The 400 switches get a seventh of the campaigns, and not a quarter | they make 0.03 failures a second, and the small networks 0.17 | yes |
| One outage in fifty is left alone for up to 32 times `grace` | Heron with its timer of 4 s moved to 30 s: found at least twice in about 650 core-seconds, and not for certain in as many without | yes |
| Moves that have to wait are put off behind other faults, as before | 38 waits in 150 s with it, 43 without | no |

**The change to moves was made after we had looked at why `leaked-grant` never came.** A second move waited for the first one's flow-mod, which a controller sends only once it has replicated the move. So no change of a host could race with the replication of the one before,
whatever the controller. We think that the new rule is general, but that bug is no fair test of it.

Faults now follow the leader of a store. The fuzzer does not use the orderings that decide an election: chance already lets each replica win, and a replay derives them from the recording.

## The figures

```text
python -m bench.hunting FOLDER --subject kestrel400 --seeds 3011 3012 3013       also heron and osprey
python -m bench.hunting FOLDER --subject heron --seeds 2101 2102 2103 --no-bugs --alone --core-hours 0.45
python -m bench.hunting FOLDER --plot the-fuzzers-night.png
```

Each seed is one night on the eight cores of a VM, with its searches. It was stopped once it had found every bug, or after 0.75 core-hours. The new nights had the fuzzer of 2573b8f. Those of efcab87 ran on the same day, on other VMs of the same type, with seeds 1001 to 1003,
and `bench/hunting/efcab87.json` keeps them. A failure counts for the bug that the controller's own notes blame. For that, Heron now keeps notes too. They agreed with a replay on one-bug builds in 21 of 23 results, and named no bug in the other two.

![Distinct bugs against core-seconds](the-fuzzers-night.png)

Core-seconds until each bug was first found, for each seed. A dash is a bug that was not found, which counts as 2,700.

| Bug | Now | efcab87 |
|---|---|---|
| `takeover-gap` | 409, 84, 209 | 191, 542, 164 |
| `lost-update` | 46, 136, 438 | 724, 815, 126 |
| `half-handshake` | 394, 44, 318 | 372, 73, 93 |
| `stuck-handover` | 18, 17, 103 | 179, 379, 30 |
| `leaked-grant` | 1,236, 2,004, 20 | -, -, - |
| `assumed-master` | 131, 151, 86 | 245, 80, 172 |
| `damping-expiry` | 208, 71, 104 | 198, 326, 159 |
| `stale-retirement` | 30, 212, 154 | 878, 494, 316 |
| `tenth-move` | 30, 42, 20 | 40, 260, 307 |
| `rollback-order` | 416, 383, 62 | 292, 36, 178 |
| **Kestrel, `fat-tree:400`: geometric mean** | **117** | **262** |
| `cached-trees` | 29, 28, 211 | 103, 106, 41 |
| `retired-group` | 49, 115, 50 | 124, 192, 118 |
| `late-sweep` | 73, 76, 34 | 77, 92, 169 |
| `single-claim` | 217, 36, 150 | 157, 385, 284 |
| `torn-write` | 20, 32, 76 | 531, 53, 95 |
| `thin-digest` | -, 318, 246 | 1,417, 567, 392 |
| `early-move` | 267, 324, 427 | 209, 600, 1,053 |
| `stale-barrier` | 250, 1,228, 565 | 963, -, 97 |
| **Heron, `fat-tree:16`** | **131** | **234** |
| `late-watch` | 98, 818, 273 | 1,422, 610, 205 |
| `stale-reply` | 82, 809, - | -, -, 1,262 |
| `inherited-key` | 97, 93, 152 | 198, 248, 174 |
| `early-repair` | 63, 66, 64 | 106, 892, 102 |
| **Osprey, `leaf-spine:8`** | **183** | **476** |

**The time to a bug is 0.45, 0.56 and 0.38 of what it was, and the aim was a third.** Without `leaked-grant`, Kestrel's is 0.51. Every bug was found, though two of the nine nights missed one in their 0.75 core-hours.
A bug comes 2.5 to 6 times as often in a core-hour as it did, but the old fuzzer steered hard, so that flatters the new one.

Why it is no better:

- The old night on one machine was not the one that gave fuzzing 13%. It kept 35 to 65%, and put up to four runs on a core, which had already won most of what skipping idle time wins.
- New bugs' searches take half of the workers from the 600th core-second on, so fuzzing had 50 to 75% of these short nights. When they took half from the start, three nights gave 98 and about 150 on Kestrel, and 232 on Heron. We changed the rule after seeing those, and then took fresh seeds.
- Eight workers that all start from nothing spend 20 to 60 core-seconds before the first failure. One core that only fuzzes finds the mean bug in 17 to 66.

The next thing to try is the wait before a host may move, which takes about a fifth of the controller's time on both samples.

One night ran on a real farm, with its stores and coordinators on the same eight cores as its eight workers (`python -m bench.nightly kestrel400 --minutes 8 --workers 8 --seed 3021`).
Fuzzing had **69%** of the workers' time, where the aim is 70%. It had 505 failures, and listed 8 of the 10 bugs in 9 entries. Its searches had not ended: 78 jobs were open. No night of an hour has been run.

### With the bugs off

| Controller | Core-hours | Faults and recoveries | Violations |
|---|---|---|---|
| Kestrel, `fat-tree:400` and smaller | 1.7 | over 520,000 | 0 |
| Osprey | 1.2 | over 48,000 | 0 |
| Heron | about 2.2 | over 175,000 | **3** |
| Heron, after the first two mends below | 1.2 | 132,000 | **1** |

- **One was the fuzzer's fault.** A message between replicas was held through twelve waits of 0.1 s. None of those counted as long, so a host moved just as the replicas were handing the switches back, and nobody heard it. The waits of a burst now add up.
- **One was a bug of Heron's that nobody planted,** in its default mode, which the benchmark does not use. A replica that had missed the gossip of a move ignored the host's return, and the gossip then came late and won. It now passes every announcement on.
- The third came in the same mode, and its trace was not kept. These two were in runs that had `retired-group` on, with its timer at 30 s.
- **The fourth was the fuzzer's fault again.** Both messages that told of a move were dropped, and 0.3 s later the only replica that knew of it was cut off. Such a burst now ends with a wait of half of `grace`. That mend has a test, but has not been fuzzed for long.

The unplanted bug that was known before, a stale announcement after the master resumes, is mended too. Heron now stamps what it reads just after a pause with the time at which the pause began.
Neither mend makes a planted bug easier: an announcement that changes nothing starts no timer and no new routes. The nights above were run between the two.

### Other controllers

A fifth small controller, with one replica and four bugs, was not looked at during the design. With one bug on at a time, each was found within 9 s.

A night of 15 minutes on two cores of three-replica Faucet made 25 runs and 4,062 faults, and found three loops and two blackholes. **None was minimized in that time**, with one core for searches.
Twenty minutes of OVN on two cores made 26 runs and 2,299 faults, and had eight failures. Seven are one entry in the list, with three certified results of the same two inputs: a network's key changes, and a recompute then removes flows.
The eighth, a new member that could not join, was still being searched at the end. Both nights are too short to say whether their lists have one entry for each bug.
