# What an accident leaves in the store

**The problem.** [A strong fault](faults-by-their-part.md) could set off another bug with the same violation and the same logged states. Of 82 hits on 59 failures of Osprey and Gannet, 2 such counted, and 7 true ones were refused.
The rules guessed a recording's accident from the times of faults and of new connections. A long recording has dozens of those, and nothing checked what the forced fault had really done.

The sections up to [the last](#one-rule-for-every-replay) are of a first design, which was never released. Its commits and its command `bench.found farm` are not in this repository.

## The options

| Evidence of the same bug | Outcome |
|---|---|
| A kind of log line that only the replay has | It caught neither slip for the right reason, and flagged over half of the true hits on Gannet. A reset logs other words than an election does |
| Whether the replicas end with the same generation id | The recordings of one bug already differ: Osprey's `inherited-key` ends with two ids about as often as with one |
| Let the likelier of two strong faults win | Not built. It does nothing when only the wrong one hits |
| **Mishaps in the calls to the store,** read from both runs in the same way | Chosen. It also tells the rules which news to aim at |

A key is a text that is both in a request and in what the store sends unasked. There are three mishaps: a replica *missed* a key's last change, *doubled* a write, or *left* a name behind that it had replaced.
A forced hit whose mishaps the recording lacks is refused. One that has the recorded ones counts, even if its diagnosis differs. If the recording has a further mishap with the same keys, the result names that as its doubt.

| Hits, labelled by the controller's notes | Judged by | Another bug counted | The recorded bug refused | Counted with a doubt |
|---|---|---|---|---|
| 82 of seeds 33001 and up, used for the design | the diagnosis | 2 of 6 | 7 of 76 | 0 |
| | the mishaps too | **0 of 6** | **1 of 76** | 3 |
| 82 of seeds 501 and 21001 and up, which led to the third mishap | the mishaps too | 0 of 4 | 6 of 78 | 7 |

Three of those six are of Osprey 507, whose label is probably wrong: nobody missed anything there, and a restart had doubled five keys. The labels are the controller's own, and a `late-watch` is noted whether or not it mattered.
The reading needed no change for etcd over gRPC, which it had never met. On Redis's channels it finds no keys, and Plover is judged as before.

## What each change gains by itself

A cell has the failures that some strong fault brought back, each form being replayed once, cold, on one core of a busy machine.

| Change | Failures | Before | After |
|---|---|---|---|
| The recorded mishap outweighs the diagnosis | Osprey 33004, Gannet 33003 | 0 of 2 | 2 |
| Deafness to the queue is offered however old the missed news is | Osprey 33005, 33023 | 0 of 2 | 2, of which the first hits 4 times in 5 |
| A leak gets the move off its port, and then the intruder with no settle between | Gannet's two leaks | 0 of 2 | 2 |
| Deafness begins with the missed key | Gannet 33017, Osprey 33025 | 0 of 2 | 1 |
| Several changes are missed in one outage | Gannet 33001 | 0 of 1 | 1 |
| Where answers come behind announcements, the deaf replica is no writer | Osprey over gRPC, 18 new | 17 | 18 |
| A fatal request is forced after a reconnection too, with the change that its key names | `listed-then-gone`, 12 new | 0 | 11 |
| Rivals overtake a replica if their calls for the switch were mixed | `vanished-predecessor`, 3 | 0 | 3 |

With all of them, one of the first eight forms brought back 56 of the 60 failures of seeds 33001 and up, which the design had seen.

The last two came from fuzzing Gannet with its two commonest bugs off (`gannet-rare` in `bench.found`). **At that first try the rules brought back none of 15 failures.** So they had been fitted to the common bugs, and the same may hold for a controller that we have not seen.

## New seeds

`python -m bench.found.rewrites FOLDER --times 1 --first 6` ran on the 69 failures of seeds 71001 to 71018, on a quiet machine of 32 cores. `8c64a323` and `2c9f8896` ran three times each, in turns.
A cell has the failures brought back in each run. One run of each was cut off at 200 s, with a few replays left. A search also plays later forms and rounds, and cuts the recording, so it does better than this.

| | Failures | Before | After |
|---|---|---|---|
| Gannet | 18 | 12, 12, 12 | 14, 14, 13 |
| Gannet's rare bugs | 18 | 1, 1, 2 | **15, 15, 15** |
| Osprey | 18 | 17, 17, 17 | 16, 17, 17 |
| Osprey over gRPC, with `late-watch` as its commonest bug | 15 | 7, 9, 8 | **7, 7, 8** |

No hit of another bug counted in either build. Two things had got worse. Both were changed afterwards on a guess, since those traces were not kept, and neither change is measured: a further collection, for a cause that was not found, gave only two failures of frames. Both builds brought those back.

- All hits of one Gannet failure were refused, probably because its recording showed no mishap any more. For a frame, a refusal now needs a rival mishap in the recording.
- Over gRPC, the forms for replicas that do not write had pushed better ones down the list. They now go first only if the harm is at the switch that reports the news.

Osprey's `stale-reply` was among none of the failures that were studied, though it was 6 of 96 in a later collection. Of three that were then recorded with that bug alone, `overtaken-by-a-change` brought back none, since it held the announcements too. With the write's answer held alone, it brought back 2.

**Plover is as it was.** Its 13 known failures each got a certified result of at most a dozen events within 150 s on one core, before and after, and one of them repeats. The searches took 464 replays before and 503 after. That is one run each, with no audit, and the search had changed too.

## Whole searches on a farm

**No aim is met.** This is one run of `730ae805`, on failures of seeds 51001 and up that nobody had looked at. All 128 searches ran at once on 600 workers of 75 machines, so each had under 5 workers at first, and not 15.
`python -m bench.found farm` takes the last result that was published within 300 s. `audit` makes 20 cold replays in real time, stops early after three misses, and makes 3 on the correct build.

| | Kestrel, 400 switches | Osprey | Gannet | Faucet | OVSDB |
|---|---|---|---|---|---|
| Failures | 30 | 30 | 30 | 26 | 12 |
| Certified | 30 | 30 | 28 | 18 | 8 |
| **Good** | **24 (80%)** | **24 (80%)** | **25 (83%)** | **16 (62%)** | **7 (58%)** |
| The aim | 98% | 90% | 90% | 75% | 75% |
| Good with no repeat | 24 | 18 (60%; the aim is 70%) | 25 | 16 | 7 |
| Too large | 4 | 0 | 0 | 0 | 0 |
| Back too seldom | 0 | 5 | 2 | 2 | 0 |
| Of another bug | 1, and 1 with no note | 1 | 0 | not known | not known |
| Failed on the correct build | 0 | 0 | 0 | not tried | not tried |
| Small, but its audit did not finish | 0 | 0 | 1 | 0 | 1 |
| Searches of over 4,500 core-seconds, none of them good | 0 | 0 | 0 | 5 | 3 |
| Median seconds; core-seconds | 31; 87 | 77; 445 | 124; 507 | 248; 766 | 152; 1,374 |
| Core-seconds of all searches, for each good result | 224 | 844 | 916 | 3,483 | 5,115 |

The release took [3,242 core-seconds](own-words-and-rounds.md#the-figures) for its one good result of Osprey in six, on one machine, and had none of Gannet. So that cost is about a quarter, and not a fifth.
Five of the 49 good results of Osprey and Gannet state a doubt. Six of the seven misses in Faucet's two short audits were inconclusive replays on a crowded machine.

- **Osprey's slip** is a deaf rival, for a recording that had a doubled write as well. Such a hit counts with a doubt, and it should be refused.
- **Gannet's two weak results are both `reset-first`,** which is a race with the reconnection. It has 2 events, so it displaces the sure `deaf-leader`. It should not be offered where a leader is known.
- **Three of Osprey's five weak results are quick restarts.** In each, the replica that restarts is not the hurt switch's master. Why they missed in the audit was not found. Each of the seven weak results had hit 7 to 9 times in its certified form, with no miss.
- **Faucet and OVSDB mostly lack time, and not a lead.** Of their 12 searches with no result, 10 had a hit with at most 9 inputs, and only 2 had begun a batch. A batch takes 155 s on Faucet, and on OVSDB a hit takes up to 60 s, because a member spins.
  Only one further design was measured for them, which is an early batch for the first short lead, and that not by itself.

## Wrong guesses, and what failed

- **That any text in both a request and an announcement is a key.** So are values, and they made every write look doubled. A key is now the first such text in an announcement.
- **That whatever the store sends after a silence is an announcement.** In 3 of 30 recordings of Gannet, slow answers outnumbered them, so the deaf forms had been holding the wrong kind. The store must now owe no answer. A run in which the network hardly changed can still mislead it.
- **That a lost deletion shows as two creations running.** It did in only 19 of 28 recordings, since a member that is cut off takes the deletion and loses it. The store's last listing shows it.
- **That a write which nobody hears of was missed by all.** Its condition may have failed. That gave all three failures of `stale-reply` a false mishap, which would have let a deaf replica's bug count for them. All listeners must now have been away.
- **That a deaf writer stays wrong.** Over gRPC it loses its answer too, and writes again.
- **Pausing OVSDB's leader at the end, as its recording did,** so that the last talk would match. The cluster of two then has no majority, and nothing is judged.
- **One greeting hid all of ZooKeeper's kinds of request** in a recording with eleven elections, because its epoch looked like a ping's code.

## One rule for every replay

**The problem.** 984b4db8 did not have the design above. Of eight failures of Gannet's `orphan-node`, an independent check found three with a certified result of `unsent-delete`, and no doubt. Its rules guessed from the times of faults which calls had broken, and no diagnosis tells those two bugs apart.

**The decision.** The reading of mishaps and the forms that aim at them were taken over. The judgement is stricter, and is made once, for each replay (`replay/recorded_bug.py`):

| | The first design | Now |
|---|---|---|
| Which replays are judged | those with added faults | all of a search, since a mere cut can break other calls too |
| The recording has a doubled or left key that the replay lacks | counts, with a doubt. That let one result of Osprey slip | a finding |
| A frame goes wrong, and only the replay has a mishap | counts, unless the recording has a rival mishap | a finding |
| A fault was rewritten to a simpler one | judged as a cut | judged as an added fault |
| An added input restarts a replica, or drops a kind of message, and the recording has no such fault | counts | a finding |
| A refused replay | is dropped | is saved as a finding |

A switch with no master now gets only the fault that forces its recorded mishap. The five guesses that had stood in for that are deleted: whether a call was cut short, whether only subscriptions broke, which break was the last, which accident was the most particular, and whether an earlier retry might be to blame.
So beside a store whose keys cannot be read, no call is broken for a switch with no master, and the search cuts the recording instead.

The experiments of `minimize/slipping.py` stay. They tell a timer's bug from a race among the recorded inputs, where no store and no added input is involved, and the recording's own diagnosis is unclear.

### What the first tries showed

These failures were looked at while the rule was written, so they prove little. Each is labelled by the controller's own notes.

- The reading told the bugs of a switch with no master apart: all 9 of `unsent-delete` had a left key, 2 of `orphan-node` a doubled one, and 3 of `vanished-predecessor` neither. A third of `orphan-node` had both. Such a recording needs a replay with both, so it will seldom get a result.
- **Two more of `orphan-node` were read as left,** which would have let `unsent-delete` count for them. Their maker had deleted one twin and queued anew. A name whose id the store has ever listed twice is now doubled.
- **Two of four recordings of Osprey's `stale-reply` had missed news that did no harm.** With only the sorts compared, as in the first design, `late-watch` would have counted for them. For a frame, the very key must now be the same.
- A search of a third refused four hits of a deaf replica. Deafness is now offered only for news that the recording missed.
- Of 25 strong faults that were replayed once, 6 counted, all of the recorded bug. One set off another bug, and was refused. The load left 4 more of the recorded bug unjudged.

### The measurement, which is unfinished

The aim was 60 searches with no result of another bug. **Only 16 were run.** The machine's host took 30 to 45% of its CPU, so Gannet got about ten replays in a search, and most of its replays in real time were void because Winnow had been frozen.
Each search had one core and 480 s, on a failure that nobody had looked at, with the code of `604a3a9d`. All bugs were on. The failures of Gannet's three rare bugs had been found with its commonest bugs off.

| Recorded bug | Searches | Certified | An uncertified trace | No hit | Audited | Of another bug |
|---|---|---|---|---|---|---|
| `orphan-node` | 2 | 0 | 2 | 0 | 2 | 0 |
| `vanished-predecessor` | 2 | 0 | 2 | 0 | 1 | 0 |
| `unsent-delete` | 2 | 0 | 2 | 0 | 0 | |
| `watch-gap` | 2 | 0 | 2 | 0 | 0 | |
| `listed-then-gone` | 2 | 0 | 0 | 2 | 0 | |
| `late-watch` | 2 | 1 | 1 | 0 | 2 | 0 |
| `inherited-key` | 2 | 1 | 1 | 0 | 1 | 0 |
| `early-repair` | 1 | 1 | 0 | 0 | 1 | 0 |
| `stale-reply` | 1 | 0 | 0 | 1 | 0 | |

The three results have 5 to 12 events, and two of them repeat. Each came back in 4 of 4 replays with only its bug on, with idle time skipped. Three of the four audited uncertified traces came back with only their bug on. The fourth's replays there were void, and the notes name its recorded bug.
The fuzzer found no failure of `reborn-node` or `zombie-write`. Both searches of `listed-then-gone` were probably set up wrongly: their failures were found without `watch-gap`, which takes that trigger away. `bench.found` now leaves it off for them.

To finish it on a quiet machine:

<!-- not run: it takes hours -->
```sh
python -m bench.found collect out/found --subjects gannet gannet-rare gannet-crash osprey osprey-rare --seeds 6001-6040
python -m bench.found minimize out/found --each-bug 7 --cores-each 4 --options='--max-seconds 300' --quick --further 10
python -m bench.found tables out/found
```

### What the rule cannot see

A name counts as left only once its maker has made another in its place. A lost deletion whose maker never queues again shows no mishap, and a hit of a race that has none either would count for it. None of the 9 recordings was like that.
To call any name left whose maker has lost its switch was not built, since a store lists a queue only when someone asks, and an old listing would then blame a name that is long gone.
