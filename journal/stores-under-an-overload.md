# Stores under an overload

**The problem.** Six stores could not finish 500 searches on 8,000 stand-in workers. [An unreleased branch](unreleased/overload-costs-only-time.md) had found why: the blob servers spent their time on TLS handshakes for callers that had left. It made the callers more patient in five ways. None of that had been ported, and the released code still collapsed.

Since then the coordinators had met the same trouble, and got [a way to accept connections](uploads-that-keep-up.md#a-crowd-of-new-clients): the newest first, one in each turn of the loop, and none that has hung up.

## The options

`python -m bench.storage.overload --machines N --seconds 30`, from a cold start. Six blob servers with TLS share one core, and the machines have two others, on a busy host. 42 machines of 32 workers are the target's load for each core of a store.
Each cell has two runs, or one. The runs of a row were not next to each other.

| | 42 machines: tasks a second in the last 10 s | Tasks failed or dropped | 100 machines: tasks a second | Failed or dropped |
|---|---|---|---|---|
| Before | 1; 1 | 1,582; 1,453 | 0; 0 | 3,291; 3,217 |
| **A. The coordinators' way to accept** | 101; 81 | 265; 368 | 86; 57 | 2,407; 3,750 |
| B. A, and a call's waits grow with the usual answer's time | 103 | 400 | 54 | 2,975 |
| C. B, and so does a machine's wait before it gives the stores up | 89 | 3 | 75 | 201 |
| D. C, and a machine makes one transfer at a time until three were quick | 99; 78 | 0; 0 | 84; 65 | 182; 303 |

A user's upload beside that load took 3 to 5 s in every row that did any work. Of those uploads, A refused none of 14 at the target's load, and 2 of 13 at 2.4 times that. D refused none, and the old code 13 of 31.

## The choice

**A ends the collapse by itself,** with code that was there already, and changes no limit of time.

D does as much work, and wastes less of it in the first seconds. But a dropped task is only made again, while D's costs fall on every farm: a machine that has been idle fetches one file at a time, a large build can hold up the next transfer for 15 s and not 3, and stores that really are gone are given up as much as 12 s later. We did not time those on the main job. It is in `bench/alternatives/patient-callers.patch`, with its test.

**A wrong guess.** We expected the callers' patience to be the cure, as the branch had, and the server's part to be small. The branch's own change to the server accepted more connections in a turn, in their order, and gained little. It is the order that matters.

The 500 searches on six stores were not run again.
