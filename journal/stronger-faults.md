# Stronger faults

**The problem.** Beside a store or a random timer, few searches gave a small and dependable result: [2 of 10 were certified on Faucet, and 3 of 8 on OVSDB's Raft](fuzzing-raft.md#the-figures).
Such a failure rests on an accident, and the search tried to repeat that by ordering messages. [The rules](../docs/stronger-faults.md) read the accident from the recording, and put a few sure inputs in its place.

## The design

| Option | Outcome |
|---|---|
| Rewrite a body that the search has chosen | Kept as a remedy for a lead that seldom hits. But it leaves all the cutting to be done, at 10 to 25 core-seconds a replay |
| **Let each rule choose its own inputs too** | The accident says which news it met, so the first hit has 2 to 11 events, and needs no cutting |
| Offer every fault for every failure | Strong faults set off other bugs: [7 of the first 25 hits](sameness-by-the-mistake.md) were of one. Each rule needs its accident, and each hit a diagnosis that agrees |

## What each rule gains by itself

`python -m bench.found.rewrites FOLDER --times 1` replays each form once, cold, on one core of a busy machine. A cell has the failures that a rule brought back, of those that it was offered for.
On Osprey and Gannet the controller's notes had to name the recorded bug. Only the last column is of seeds that no rule was designed on. Gannet's are 9 of 19 failures, and 8 of them are of one bug.

| Rule | Osprey, 21 failures | Gannet, 9 | Faucet, 22 | OVSDB, 16 | Osprey, 26 fresh |
|---|---|---|---|---|---|
| `reset-first` | 3/6 | 3/5 | | | 0/4 |
| `lost-requests` | 0/11 | 7/9 | | | 0/10 |
| `lost-answers` | 2/11 | 1/9 | | | 0/10 |
| `deaf-replica` | 1/11 | 0/9 | | | 0/10 |
| `late-answers` | 1/4 | not run | | | 2/3 |
| `quick-restart` | 6/8 | not run | | | 14/17 |
| `unanswered-question` | 4/4 | | | | 5/6 |
| `long-outage` | 0/11 | not run | | 5/13 | 0/15 |
| `unfinished-operation` | | | | 4/4 | |
| `lone-leader` | | | | 5/15, of which 2 are now refused | |
| `split-view` | | | 12/12 | | |
| `unfinished-writing` | | | 2/6 | | |
| `unfinished-warmup` | | | 1/4 | | |
| `common-view` | | | 1/9 | | |
| **Any** | **16** | **8** | **16** | **12** | **20** |

After the first 14 of the fresh ones, `unanswered-question` came to prefer a link's failure to a host's move. In earlier runs, some form brought back each of Gannet's six failures of `watch-gap`, but the forms set that bug off only 30 times in 66.

## Faucet and Raft: the aim of 75% is not shown

The table flatters them, since rules were added as failures came. These are the first tries, on seeds 31001 to 31011, before each failure was looked at. Four long runs of OVSDB were cut short, which favours failures that are found early.

| | First designs | After more rules had been added | Both | With today's rules |
|---|---|---|---|---|
| Faucet: a strong fault hit | 2 of 5 | 2 of 4 | **4 of 9** | 5 of 9 |
| OVSDB | 1 of 3 | 1 of 4 | **2 of 7** | 5 of 7 |

Where one hits, the search does the rest. These searches had one or two cores. Neither target has a correct build here, nor notes that name its bug.

| Failure | Events | Core-seconds | Further cold replays in real time |
|---|---|---|---|
| Faucet 31009, first try | 6 | 331 | 14 of 14, and no time for more |
| Faucet 31010, first try | 6 | 300 | not run |
| Faucet 31008 and 31011, first tries | none | 690, and about 450 | 31008 had a lead of 65 inputs |
| OVSDB 31009, first try | 6 | 412 | 20 of 20 |
| OVSDB 31006 and 31007, first tries | none | stopped after about 200 and 150 | 31007 had a lead of 43 inputs |
| OVSDB 31006, later | 11 | 113 | 18 of 20, with three to a core |
| OVSDB 512 and 520 | 7 | 58 and 65 | 20 of 20 each |

What falls short, and why:

- **Faucet's harms that need no disagreement:** 6 of 22. They seem to rest on entries that were learned from several frames while links changed, so there is no single accident. The final network at rest brought one back.
  To send the frame before the last link fails, or after a kill in the middle of writing, gained nothing on the one failure that each was made for. What these need is cheap cutting: a replay costs 20 to 100 core-seconds.
- **Raft's long tail:** 4 of 16. Winnow cannot see which of an operator's commands did anything, and most did nothing. So it cannot rebuild a cluster of one member, nor find a join that stalled several elections earlier.
- **Gannet's `watch-gap` needs rounds.** The replica that misses the news must not be the one that writes it, and nothing outside says which will. To cut each replica off in turn would take about 15 events, so that was not built.

## What failed

- **Taking a store's majority away** brought back 0 of 5 failures that had followed its election (`bench/alternatives/long_election.py`). We had guessed that they needed a lost session. They seem to need a write that is made twice.
- **Losing only answers.** A deletion that arrives is harmless, and a creation that does not is too. So requests and answers each have a form.
- **Blaming the last news before a break.** If a switch fails and returns at once, that chose the return, and set off another bug. The failure's call is the one under way.
- **Favouring the old leader's timer,** so that it wins again. That hit 0 times in 4. No clock may be hurried beside a leader, so its rival can win. Pausing the others hit 5 of 5, and then lost to a split vote. Their timers are now slow too.
- **A longer outage is not always stronger.** After a pause of 5 s, OVSDB's members had made new connections, and the join began afresh.
- **Cutting a strong fault's orderings.** The search took two off a form that had never missed, and the result came back 16 times in 20. They now stay or go together.
- **Setting Faucet's replicas apart by a restart,** as [the scenario written by hand](../docs/case-studies/two-roots.jsonl) does, has 110 s of waits. Hiding one switch from one replica has about 40. A certifying replay still takes 150 s, of which 80 are `grace`.

The rules were written with the samples' triggers and the case studies in view. None has met a controller that was not used to design it. Holding a request to a store by its kind was not built, for want of a failure to measure it on.
