# Keeping the list of promises

## The problem

Pages are rewritten as the design changes, and a rewritten page can quietly promise less. A check that reads only today's pages then passes a system that has become weaker.

## The decision

One list has every promise with an id, and none is ever taken out or weakened. It was drawn up for commit `422eb5c`, and completed for `68a4e71` by an independent check.
Each promise once named the pages that made it. That column went when the manual's pages were merged, since the list is now the source.

## Where the pages had come to promise less

These pages said more at `422eb5c` than at `68a4e71`. The promises stand as they were.

| Promise | What changed |
|---|---|
| S17 | operations gained "When every node must stop": some releases cannot be taken node by node, and an open job may then fail. |
| S20 | The 4 s were taken out of the guarantees, and no page gives another figure. |
| J11 | nights now lets a failure end `not-certified` with no search, once three that look like it have ended so. |
| J12 | A duplicate used to be replayed with and without the known cause. It is now judged by its first diagnosis alone, and the result only "seems to" explain it. |
| J16 | farm-design no longer names the 20%. Only checking-a-farm does. |
| R1 | The guarantees gained a known defect: the farm can stop although three stores are running. |
| R2 | The guarantees added the time that it takes to give each job a replay on any farm with more jobs than workers. That has been taken back. They now except only a farm whose workers cannot give each job one replay in 12 s, and the check of the 30 s does not grant even that. |
| V4 | The guarantees gained a known defect: two builds were called fixed that were not. Those are a timer of an hour, and a race of 5 ms. |
| V11 | The guarantees now tell of results that were of another bug and did not say so. |


Earlier checks saw two things once, which were never followed up: J1 (while coordinators of two releases run, the newer one's answers have more fields), and X13 (a coordinator on overloaded cores took no trace for 15 s).
