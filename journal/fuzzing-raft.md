# Fuzzing a real Raft

**The problem.** Winnow should find a bug of a real Raft that hangs on an election, and cut it to a dozen events with nobody's help. On OVN it had not. With all of an operator's inputs, 14 runs of the fuzzer had found no bug of Raft,
and the few that earlier nights had met were understood from their logs, because no search ended. [The case study](../targets/ovn/raft-case-study.md) has what was found since. This entry is about what stood in the way.

## The target

| What stood in the way | How we knew | Now |
|---|---|---|
| Most of OVN's inputs and CPU time go to chassis and to the cloud | 1.5 inputs a second, and nearly every run ended in a bug of `ovn-controller` | `database.toml` runs one database alone, at 3 to 10 inputs a second. Four of its first six runs found a bug |
| The input that starts a new server waited until it had joined | no fault could ever come in the middle of a join, which is where most of the bugs are | it returns at once |
| A member was removed only if the cluster had a leader | the manual asks only that most members are up | the manual's condition |
| No check looked at the data | | `available` and `data`, with a client that keeps a list of confirmed writes. `data` has never failed |
| Winnow saw only some of the elections | a trace had a `vote_reply` and then heartbeats, but no "elected leader". Open vSwitch suppresses log lines that come often | each server is told to log them all. Before that, the roles in a long run were often wrong, in OVN's target too |
| Three shallow bugs ended most runs | they were the first six failures | the operator works round them |

## Two rules of replay

Both came from one trace, of tuning seed 330, in which a leader crashes if it hands over while it awaits a new server's reply. The first search of it had no hit in 29 replays.

**A message between members is held if the recording kept it waiting.** Replay never held such a message, because holding one kind at every member can stop a store. But here the fuzzer's own ordering had delayed the reply.
In the recording the reply was sent just after the next input, and so was caught. In a replay it came just before, and got through. With the new rule the last two bursts hit 2 times in 4, against 0 in 2, and the search certified the trace.

Our first version also held what had merely queued behind a `hold` input. On another trace that held every vote at every member for 1.5 s, and spoiled the very election that was to be replayed. Those messages are now left to their `hold`.

**A message that waits for a command stays held until the command has ended.** "Hold the reply until `leave` goes in" let the reply go as the command *started*, and the command took 0.1 to 0.3 s to reach the server. We saw that in the logs of two misses, and did not measure this rule alone.

Neither rule touches Kestrel or Heron, whose messages name their replicas and whose fuzzed inputs are no commands. The first can touch Osprey, and was not measured there by itself.

## What still stops a search

- **A server that spins.** A member of version 3.1 that is leaving, and hears no leader, uses all of a core for good. Nothing can be skipped then, and a settle waits twice `grace` before it gives up on the process. So a hit of the commonest bug costs 45 to 75 s,
  where a miss costs 5, and the fuzzer too loses 40 s each time. Slowing a thread that only polls would mend that, but an event loop that computes in small steps looks the same from outside.
- **A setting from long ago.** One failure needed the election timeout that an input had halved many bursts before. Guesses that keep only the last bursts miss, and each whole replay takes minutes.
- **A leader that hands over picks its successor by the order of their random ids.** No timer decides that, so an ordering cannot.

## The figures

These are failures as the fuzzer found them, on seeds from 5001 on, which were not used in tuning. They were found with the code of 506f499, and replayed and searched with that of 473b031 and the mend that is named below. Most ran on 8-core VMs, whose processors vary.

```sh
python -m bench.found collect out/real --subjects faucet ovn ovsdb --seeds 5001-5020
python -m bench.found collect out/real --subjects faucet --seeds 5021-5028
python -m bench.found replay out/real --times 1
python -m bench.found minimize out/real --sample 99 --no-audit --cores-each 4 --options='--max-seconds 600'
WINNOW_REAL_TIME=1 python -m bench.found audit out/real --subjects ovn
WINNOW_REAL_TIME=1 python -m bench.found audit out/real --subjects ovsdb --cores-each 4 --audits-per-core 3 --fixed-build FOLDER
python -m bench.found tables out/real
```

| | Aim | Three Faucets | OVN | Its database alone | All |
|---|---|---|---|---|---|
| Failures; those of over 10,000 events | 40; half | 18; 18 | 15; 13 | 11; 6 | 44; 37 |
| Whole traces that came back, each on one core | 85% | **4 of 18** | 13 of 15 | **9 of 11** | **59%** |
| Certified within 10 minutes, on four cores where the aim allows eight | 85% | **2 of 10** | 12 of 13 | **3 of 8** | **55%** |
| Results with at most a dozen events, and back in 18 of 20 in real time | 85% | **0 of 2** | 12 of 12 | **1 of 3** | **13 of 17** |
| Exports that failed in 4 of 5 runs | 85% | not run | 12 of 12 | **1 of 2** | |
| Hits on a build with upstream's fix | none | there is no fix | not run | 0 of 46 | |
| Seconds for a search, at the median | | 600 | 99 | 600 | |

- **Only 31 of the 44 were searched,** for want of machines. They were taken in a random order from the 35 that had been found when the searches began, which slightly favours failures that are found early. One more was cut off after eight minutes.
- **OVN's column is easy.** All 15 of its failures break the invariant `recompute`, and all but one of its results have two inputs.
- **Faucet did worse than the 38% of earlier seeds.** A second replay of the same 18 hit 3 times, and one with the code from before that day's deletions of rules hit once. So the deletions are not the cause.
  In those two runs most misses were called inconclusive, against two in the first, and we did not find out why. [Steering timers](steering-timers.md) says why Faucet misses.
- Faucet's two results have 33 and 139 events. Its candidates hit one time in three or less, and each replay takes 15 to 20 s, so a search gets only 60 to 200 replays.
- The database's other two results came back 7 and 5 times in 20, with several replays to a core. Both had been certified as their time ran out.
- **The first searches of OVN all ended in an internal error.** The search's first guesses had been rewritten that day, and could not cope with a target that has no switches of Winnow's. That was mended, and they were started again.
