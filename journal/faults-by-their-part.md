# Faults by their part

**The problem.** [Strong faults](stronger-faults.md) hit either all replicas or one by its number. The first set off other bugs. The second needed rounds, and those are no independent tries:
one Gannet result missed all 18 in 3 of its 10 replays, probably because the same replicas keep their switches from round to round. Gannet had 2 good results of 6.

## Naming the replica

| Option | Outcome |
|---|---|
| Names such as "master of 3" on each line | Not built. The name changes its meaning between a fault and its recovery, and the other replicas would need names too |
| Move the masterships to known replicas by inputs | Four to six more events. It is kept only to take one or two switches from a leader |
| **One `part` on a scenario's first line, which shifts all its numbers** | Plans, logs and certificates stay numeric, and recorded inputs follow the hurt switch's master too |

A leader that no `role` declares is found as a state that just one replica logs during the start-up.

## What each rule gains by itself

`python -m bench.found.rewrites FOLDER --times 1 --first 3` replays each failure's first three faults once, cold, on one core of a busy machine. A hit counts if its diagnosis agrees and the controller's notes name the recorded bug.
A cell has the failures brought back, of those for which the rule was among the three. Seeds 33001 to 33030 were new, and this was the first try. The two builds ran once each, one after the other.

| Rule | Gannet, before | Gannet, now | Osprey, before | Osprey, now |
|---|---|---|---|---|
| `lost-requests`: at all replicas before, at the switch's master now | 15/28 | 14/14 | 0/12 | 0/8 |
| `lost-answers` | 5/27 | 0/14 | 1/10 | 0/8 |
| `reset-first` | 6/13 | | 0/6 | |
| `deaf-replica` | 3/14 | 1/1 | 0/7 | 0/2 |
| `deaf-leader` | | 9/13 | | |
| `deaf-replicas` | | 3/13 | | 0/2 |
| `deaf-rival` | | 0/13 | | 0/4 |
| `overtaken-by-rivals` | | 1/1 | | |
| `overtaken-by-a-retry` | | 0/2 | | 1/1 |
| `overtaken-by-a-change` | | | | 0/3 |
| `quick-restart` | 0/3 | 0/2 | 10/16 | 13/17 |
| `long-outage` | | 1/2 | 0/5 | 0/7 |
| `unanswered-question` | | | 6/6 | 6/6 |
| **Any** | **19/30** | **25/30** | **17/29** | **20/29** |

Replays of another bug that counted fell from 3 to 1. In that one, a replica that missed an announcement wrote its key again, so one planted bug set off the other.

The rules that seldom came up there were measured on the failures that they were designed on. `overtaken-by-a-retry` brought back 7 of 9 on Osprey, and one that it had missed 11 times in 12.
On Plover, `overtaken-by-a-change` brought back 3 of 4 failures of `cleared-backlog`, and a takeover after `deaf-replicas` 5 of 6 of `deaf-subscriber`. `overtaken-at-a-start` and `deaf-rival` each rest on one failure.

## Whole searches

**The aim is not shown.** It asks for 30 failures of each controller, with 15 cores for five minutes each. These are the first failures of seeds 34001 and up, collected for 90 s.
`7fcf29cb` and `d3dfe7a5` ran once each, in turns, on a quiet machine of 32 cores. The newer also has a new search and cheaper replays. An audit is 20 replays in real time, two or four to a core, and 3 on the correct build.

| | Osprey, before | Osprey, now | Gannet, before | Gannet, now |
|---|---|---|---|---|
| Failures; cores and seconds for each | 10; 3 for 100 | the same | 8; 4 for 220 | the same |
| Certified with a dozen events at most | 9 | 8 | 5 | 7 |
| The same with no repeat | 6 | 7 | 3 | 7 |
| Audits that ended in time | 7 | 7 | 1 | 4 |
| Of those, back in 18 of 20 | 3 | 6 | 1 | 3 |
| Of those, failed on the correct build | 0 | 0 | 0 | 0 |
| Core-seconds of all searches | 1,589 | 1,484 | 2,618 | 2,266 |

- Osprey's audited results were all of the recorded bug. The new one that fell short was certified as its time ran out, and came back 10 times in 20.
- None of Gannet's 80 new audit replays missed, but six were inconclusive, and count as misses above.
- **One Gannet result was of another bug:** `orphan-node`, where the recording had `unsent-delete`. By its size it lost an answer as a switch came back. Such a fault now needs a recording that lost an answer there, and has no rival accident. That trace was not kept, so the fix is not shown on it.
- For Gannet's other three audits the notes named no bug, since each start cancels the notes of the replays before it. The audit now gives that question a replay of its own.

Four failures of OVSDB from seed 33001 on had two cores each for 300 s, on a busy machine. One result was good. One had 18 events and came back 15 times in 20, and two searches had none.
A member that spins makes a long replay cost 50 to 130 s, since nothing can then be skipped. Of Faucet's first three, a strong fault brought back one, and a second once a rule had been fixed.
The first was certified with 6 events in 247 s on five cores, by the older search, and was not audited.

## Faucet and Raft: two further designs

Strong faults bring back the commonest bugs of both. What is left is a tail of failures that need a long history.

| Design | Failures that no rule had brought back | Why it falls short |
|---|---|---|
| The history's net effect, and then its last one, three or six acts (`bench/alternatives/last_acts.py`) | Faucet 1 of 6, with 18 events. OVSDB 0 of 7, of which `lone-leader` later brought back 3 | Faucet's replicas keep a graph that depends on when each saw which link, so the final network is not the net effect. On Raft the same commands meet another leader |
| One replica meets the final network afresh, and writes last (`late-view`) | Faucet 1 of 4 | It was kept, since it costs two replays. The others need outages in a particular order |

Three of those Faucet failures came back in 2 of 2 whole replays, so they can be cut. But each such replay costs 90 to 150 core-seconds, and a certificate takes 150 s in real time. That leaves one turn of cuts in five minutes, on any number of cores.

## What failed

- **A reboot of the switch as the news.** Its neighbours report too, so the master's first call, which is the one that is lost, was about another switch in 2 of 3 replays. Now only the master loses the switch.
- **Holding all that a store sends.** The writer then loses its answer, writes again, and everybody hears that. Now only the kind that the store sends unasked is held.
- **Two copies of a repeated request** hit about every other time, probably because etcd skips a request whose caller has hung up. There are now five.
- **A kill and a start from two bursts** had a settle between them, which waited for the lease to end. Such results came only in their fourth round.
- **Refusing every accident that came before the harm.** A backup's mistake shows only when it should take over. An accident now counts until its replica has been master of that switch, or has been killed.
- **Any request that is sent twice** took ZooKeeper's greetings for retries, which cost the two Gannet failures above. That was fixed after the table was made.

Different candidates on one start were not built. On 15 cores the first guesses run side by side, so sharing a start would lengthen the wait.
