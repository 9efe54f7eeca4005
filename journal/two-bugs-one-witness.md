# Two bugs, one witness

**The problem.** Of [290 fresh failures](rounds-of-a-search.md#290-failures-that-the-fuzzer-found), four had a result of another bug than the controller's notes named, and the list had 17 entries for 9 bugs.
We looked into those results, so **seeds 7001 to 7340 are now tuning seeds**, as is every other seed named here. That table stands as it was measured, and nothing here replaces it.

## The four

Their recordings were not kept, and a seed does not give the same run twice. The results and their certificates were enough for three.

| Seed | What it was | What was done |
|---|---|---|
| 7024 | No slip. The recording held both bugs, and its first witness was `tenth-move`'s, which the search followed. The bench named the bug by all the notes | the bench goes by the notes on what that witness is about |
| 7130, 7176 | A slip, by a defect of the testbed. The time for which a message was held counted as the controller's pause, so a settle ended 0.7 ms after it had released an update. The next input raced with the acks, as in no recording | a release starts the pause anew. Both results now come back in 0 of 4 replays |
| 7150 | Most likely a slip: its harm showed 43 inputs after the link had failed, and its result's shows in 30 ms | see below |

The last kind can be scripted: flap a link twice, the second time in a rush. The controller notes `damping-expiry`, and the search certified three inputs of `lost-update`, 13 of 13.

**The harm's onset tells them apart.** In the certificates of those seeds, `damping-expiry` showed 0.46 s or more after the last input, and the two races 0.37 s at most.
But a recording's late harm proves nothing: in one of 12 failures of `lost-update`, the harm was done at once and showed only when a route came to use the link. A rule in the comparison of violations would lose that result.
So it is [an experiment](../docs/minimization.md#how-the-search-works): the history of the failed link is replayed alone, and only three late hits make a sudden hit count as a miss. The script now gives its five inputs, for 49 replays
in place of 35. A found failure of the other kind (`fat-tree:16`, seed 2006) was put to the same test and kept its race. A probe asks the same before it calls a trace a duplicate.

At first the test never ran: nobody looks at the network during a wait, so harm that came in 3 ms was timed at 1.4 s. It is now timed by the last change to the network.

### What did not work: the same guard the other way

Seed 2041 on `fat-tree:16` is `lost-update`, and its result is `damping-expiry`: cuts brought flaps close together that had been under two leaders. **This slip was still there** until [the diagnosis](a-bug-is-its-mistake.md) replaced the guard. We tried the mirror image (`ada9ca5`): if the recorded network never changed
after the fault, a late hit is no hit. It kept 2041 on its race. But seed 2039 is `damping-expiry` with the link failing 60 ms before the timer, so its harm came at once too, and its result grew from 5 inputs to 12, at the limit of its time.
A race is always sudden, but a timer is not always late. The guard that stayed has a weak spot of the same root: a history leaves out a change of leader, and so may be damped where the recording was not. We have not seen that happen.

## The 17 entries

| Entries too many | Why | Now |
|---|---|---|
| 4 of `takeover-gap` | three searches ran out of time, and one kept an input for its rate | see below |
| 1 of `takeover-gap` | a pause was not rewritten, since its lead missed one time in five | likewise |
| 1 of `takeover-gap` | a needless link failure; minimizing the result again removed it | as it was |
| 1 of `assumed-master` | a reset of a switch's channel, in place of down and up | one form |
| 1 of `stuck-handover` | the dropped barrier is at a switch that only another host's move brings onto the path | as it was |

**None is due to the order of inputs, to the numbers of objects, or to a partition that could be a hold**, so those rewrites are still not built. With the one change to the form, the same 270 results are 16 entries, and none mixes two bugs.

`takeover-gap` is a link that fails just after an election. The fuzzer often gets there by a plain wait, which a replay keeps, with a limit for the election that is little longer than the recorded one. The next election takes from 0.2 to 0.6 s.
So such a lead misses because of its orderings, and cutting them took 150 replays and more, while the three quick results each had one ordering: wait for the event. A shaky lead now tries that first (`passes/awaiting.py`).

Where that hit, it hit more often than the recorded orderings did on three traces (13 of 13 against 8 of 12, and against 17 of 20; 13 of 13 against 1 of 3; 5 of 5 against 2 of 5), and no more often on a fourth (7 of 13 against 17 of 25).
Where it did not, it cost 7 replays at most. **We have not shown that whole searches end sooner, or that the list gets shorter.** These are all the runs, each on one core of a busy machine, two replays at a time, with 240 s (300 for the first of 2005):

| Seed | Without: seconds, inputs | With |
|---|---|---|
| 322 | 47, 2 | 54, 2; 47, 2 |
| 484 | 89, 2; over 136, 2 | 116, 2; 154, 2; 88, 2 |
| 719 | | stopped by hand at 18 inputs |
| 2005 | 257, 4; none | 107, 2; none |
| 2020 | 47, 3 | stopped by hand at 9 inputs; 165, 2 |
| 5374 | none | 136, 3 |
| 5449 | 74, 5 | 74, 5 |
| 5455 | none | 205, 10 |
| 5723 | 135, 2 | none |
| 353 and 466, which are `rollback-order` | none; 212, 9 | none; 220, 3 |

The notes of 5449 name `takeover-gap`, but both results have the five flaps of `damping-expiry`. We did not find out which is right.
Luck in the first guess decides more than the new pass does. In 5723 the right three inputs hit at once in one run, and missed every time in the other, which then never had a small lead to mend. The next thing to try is
to leave the wait out when the orderings are derived, if the input came just after a logged change. And the two inputs of 2020 are a poor result: a `late` ordering held heartbeats until there was an election, and so stood in for the crash.

## A cut that missed for nothing

On a small network, a cut of a host's first move started the host where that move had put it, which could be a switch that was gone. The host and all its moves then went with it, so the cut missed whether or not the move was needed,
and the passing run of `tenth-move` had no inputs. The host now starts on a spare port of a switch that is kept, if there is one. In two searches of that bug, the passing run has its nine moves. We have not measured whether results get smaller for it.
