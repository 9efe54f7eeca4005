# An independent check of detached nights, further processes and spread uploads

A farm of six stores, three coordinators and three workers ran for 20 minutes on three cores. Its threshold was lowered, so that the coordinators had four further processes. Four threads of one client uploaded together, and a client at each coordinator listed the jobs every 2 s.
A fault came about every 15 s. A first process, a further one, a night's child or a worker was killed, or two stores. A store or a coordinator's process was paused for 8 to 12 s. Once every node was killed.

| Promise | What was seen |
|---|---|
| An acknowledged trace comes back whole | All 1,071 did, 777 MiB. Nine more got an error, while every node was down. A repeated key gave the same receipt |
| Uploads are spread | 519, 440 and 342 requests. The slowest upload took 15 s |
| Status only moves forward | No step back, lost job or second answer for a version, in 1,375 listings of 231 jobs |
| Results verify | Both did |
| No quorum, no campaign | Refused in 0.2 s, once three stores had been paused for 5 s |
| No process is left behind | None outlived its killed parent or its night |
| No false pass | Of four nights on builds with a known bug, three failed and one was unjudged. Two on the correct build were unjudged, one of them cancelled |

The code was updated under the running farm, so one failed night could not replay its bugs, and said so. A fifth night on a buggy build was cancelled unread.
The check did not see a night call a true fix fixed, since three cores could not make the replays in time. Nor did it wipe a disk or cut a network.

## What did not hold

- **A paused child is never replaced.** Its night ended unjudged, where it should have failed.
- **A killed coordinator can change a short night's verdict.** Its runs count as lost, and 29 to 31% were. Making them again kept nights open for up to 106 s past their time.

## The tests that changed since dc5f8e4b

- The test of a rate limit now expects a verdict, and that led to **a new false pass**: a leak behind the limit. [It is fixed](routers-on-real-links.md#probes). Its case of one packet a second has two kinds of traffic where it had six, and passes with six too.
- Two runs of the farm's check were split in halves, one of them after it had passed its time limit. Each round kept its faults and its seed, but no test had a power cut strike the catch-up of stores that have come through a killed one. So the halves were slightly weaker than the whole, and the split was taken back.
- The toy that hangs up at once makes a quarter as many calls, which is a lighter load for the same assertions.
- The others are as strict as they were, or went with the code that they tested.

## A review of the ported tests

A later review compared the tests of nights with what they had been. One had come to judge a fresh night instead of the repeated one. In its old form it failed: after `winnow split`, a repeated night still blamed the bug that the failing part had left. A repeat now replays such a bug again, and the test has its old form.
Two stayed narrower. `test_hidden_bugs` no longer checked that exactly its bug is chosen under a new name, and no test had the command leave a failed or cancelled night as it was judged.

## What was changed for it

| Fault | Cause | Change |
|---|---|---|
| A paused child | nothing watched it | it echoes a byte twice a second, and is replaced after 16 silent looks. Its CPU time was no good as a sign, since a healthy child mostly waits too |
| 30% of the runs lost | a coordinator wrote its clean runs down only every 60 s, and the runs that it cut off counted against the build | a short night writes them down every 3% of its length. A run that only a coordinator cut off, and that was made again, is outside the 15% |
| Ending 106 s late | only the night's home made lost runs again, while the other leases began fresh shifts | every lease takes a part of them. In a simulated night of 200 s with a coordinator killed every 15 s, that alone took the delay from 89 s to 8 s |
| Ending 72 s late on 600 workers | it waited for traces of destroyed machines, and for lost runs that could not change a verdict of "failed" | it waits for neither. Which of the two held that night was not logged |
| Replays of known bugs cut short by a loss | their deadline was fixed | a lost coordinator or child adds two minutes to it |

The shorter window uncovered two faults that the long one had hidden. A worker fuzzes on for 10 s after its coordinator's death, and the runs that a lease named left no room for that. And a coordinator that woke from a pause had its planned runs made up for, though it had never begun them.

A trace that dies with its worker still forbids a pass, even if its run is clean the second time: a seed does not fix the controller's timing, and a violation was seen.
Both tests that the port had narrowed are as strict as before.
