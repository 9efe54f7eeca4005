# Eight teams, eight hours, and a crowd of new clients

Three targets of scale were open. One bottleneck was fixed, and two were measured.

## Statuses during a stampede

While 5,000 clients each submit a trace, a status is to take 1 s. On an open connection it did. [A new client](uploads-that-keep-up.md#a-crowd-of-new-clients) waited far longer, since the newest connection gets the next TLS handshake, and uploads that arrived after it buried it.

A coordinator cannot read a request before its handshake, but it can read the client's first TLS message. A client that brings a trace now offers a further protocol there, by ALPN. All other connections have a line of their own, and each line gets one handshake in a turn, so neither can starve the other.

`python -m bench.farm.stampede --tls` on a quiet machine of 32 cores. The first two rows ran in turns, and the third afterwards, on a host that was short of CPU in its first and last runs.

| | Traces that failed, of 4,992 | 99% of statuses from new clients | The slowest | Their median | 99% of traces were in after |
|---|---|---|---|---|---|
| Before | 9, 0, 0 | 29, 20, 25 s | 32, 20, 40 s | 0.2 to 0.3 s | 80, 66, 69 s |
| Two lines | 0, 1, 1 | 0.81, 0.76, 0.75 s | 0.9, 0.8, 0.8 s | 0.4 to 0.5 s | 68, 70, 74 s |
| **And an upload that has heard nothing for 30 s changes lines** | 0, 0, 0 | **4.6**, 0.91, 0.96 s | 8.8, 4.6, 4.5 s | 0.4 to 0.5 s | 89, 72, 80 s |

The second row meets the target, but now and then an upload still lost every handshake for a minute, and gave up. We chose the third, since a refused trace is worse than a late status. Three runs cannot show that none ever fails. Clients of earlier releases, and `curl`, do not mark their uploads, so a crowd of those is as it was.

## 500 searches on 8,000 workers

`python -m bench.farm.leases --machines 250 --cores 32 --jobs 500 --teams 8` runs the real coordinators in simulated time, where CPU and bytes cost nothing. The farm is full of campaigns when the searches arrive. One seed each, with no history.

| Searches, workers, teams | Median | Slowest | Latest first replay | Replays a search |
|---|---|---|---|---|
| 40, 608, 1 | 17.7 s | 27.9 s | 0.35 s | 89 |
| 500, 8,000, 8 | 15.9 s | 33.9 s | 0.83 s | 89 |

That is 1.22 times, so the rules of scheduling are within the target of 1.25. **A real farm is not:** [it was 1.9 and 2.9 times](a-coordinator-on-many-cores.md#the-burst-on-separate-machines), and was not measured again. So the gap is CPU, of the blob servers first. Of this run's CPU, a quarter was `Search.plan` and 15% the dispatcher's ticks. The run with 180 nights of history was not made.

## Memory over eight hours

`python -m bench.farm.soak` gives one coordinator 396 jobs in each simulated hour, replaces a machine every 200 s, and counts what the coordinator can still reach.

**It is not level.** It rose by 1.0 MB in each of the eight hours, or 2.5 kB a job. 94% of that is the catalog, which keeps every job's latest record in memory, and most of the rest is the list of each bug's failures. Nothing of note grew with replays, workers or time. The simulation has no archiver, no nights and no HTTP, and counts objects and not the process's size.

So 100,000 jobs would take 250 MB in each of a coordinator's processes. The cure is to leave ended jobs in the checkpoint's blobs and fetch them on demand, which was not built.
